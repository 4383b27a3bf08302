"""Link conditions do to packets what their flags say."""

import random

import pytest

from outside.conditions import Conditions

PACKET = bytes([0xFF] * 100)
PACKETS = 20_000


def arrivals(conditions: Conditions) -> list[tuple[float, bytes]]:
    rng = random.Random(1)
    return [copy for _ in range(PACKETS) for copy in conditions.fate(PACKET, rng)]


def test_packets_are_lost_and_repeated() -> None:
    assert len(arrivals(Conditions(loss=0.2))) == pytest.approx(0.8 * PACKETS, rel=0.01)
    assert len(arrivals(Conditions(repeated=0.2))) == pytest.approx(1.2 * PACKETS, rel=0.01)


def test_each_packet_draws_its_own_delay() -> None:
    delays = sorted(delay for delay, _ in arrivals(Conditions(delay_ms=2, jitter_ms=4, late=0.1)))
    assert (delays[0], delays[-1]) == pytest.approx((0.002, 0.016), rel=0.01)
    assert sum(delay > 0.006 for delay in delays) == pytest.approx(0.1 * PACKETS, rel=0.05)


def test_damage_is_one_bit_that_no_checksum_catches() -> None:
    for _, packet in arrivals(Conditions(damaged=1)):
        assert packet[:28] == PACKET[:26] + bytes(2)
        assert (int.from_bytes(packet[28:]) ^ int.from_bytes(PACKET[28:])).bit_count() == 1


def test_a_flipped_bit_leaves_the_checksum_to_catch_it() -> None:
    for _, packet in arrivals(Conditions(flipped=1)):
        assert packet[:28] == PACKET[:28]
        assert (int.from_bytes(packet[28:]) ^ int.from_bytes(PACKET[28:])).bit_count() == 1
