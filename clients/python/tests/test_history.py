"""A monitor's history."""

import time

import pytest
from conftest import Mesh

from rankcast import Client, Oldest, Passed, Publisher, Refused, Subscriber


def test_a_batch_is_traced_and_audited(mesh: Mesh) -> None:
    began = time.time()
    with Publisher("dispatch", [mesh / "source-1"]) as publisher:
        sent = publisher.send(b"open", to="receiver-1")
        sent.wait(timeout=50)
        with pytest.raises(Refused, match="not addressed to receiver-2"):
            sent.wait(["receiver-1", "receiver-2"], timeout=50)
    # A receiver that was not yet fed fetches the batch only for a subscriber.
    with Subscriber([mesh / "receiver-2"], [Oldest("north")], passed=True) as subscriber:
        next(event for event in subscriber if isinstance(event, Passed))
    with Client(mesh / "monitor", timeout=50) as monitor:
        while not (record := monitor.trace("north", 1)[0]) or None in record.received.values():
            assert time.time() < began + 60
        assert (record.publisher, record.size, set(record.addressees)) == ("dispatch", 4, {"receiver-1"})
        assert {"receiver-1", "receiver-2"} <= set(record.received)
        assert began < record.committed <= min(at or 0 for at in record.received.values())
        audit = monitor.audit(began)
        assert list(audit) == [record]
        assert audit.reach
        assert audit.reach.oldest == record.committed
        assert list(monitor.audit(end=began)) == []
        with pytest.raises(Refused, match="no stream"):
            list(monitor.audit(stream="nowhere"))
