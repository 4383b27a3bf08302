//! Lies in signed copies.

use bytes::Bytes;
use rankcast_carry::Parcel;
use rankcast_evidence::PlainCopy;
use rankcast_wire::FlightHeader;

use super::Relay;

/// Spoils some generations of a parcel's copy. The relay `signs` for the false bytes, or else keeps its true statement.
pub fn falsify(relay: &Relay, header: &FlightHeader, parcel: &mut Parcel, spoiled: &[u8], signs: bool) {
    let covered = (0..).zip(&header.generations).filter(|(at, _)| parcel.label.generations >> at & 1 == 1);
    let Some(mut copy) = PlainCopy::parse(&parcel.voucher, covered.map(|(at, info)| (at, info.len as usize)))
    else {
        return;
    };
    for (_, bytes) in copy.generations.iter_mut().filter(|(at, _)| spoiled.contains(at)) {
        *bytes = Bytes::from_iter(bytes.iter().map(|byte| !byte));
    }
    if signs {
        copy = PlainCopy::sign(
            (parcel.label.header.hash(), parcel.label.stage),
            copy.generations,
            &relay.me.key,
        );
    }
    parcel.voucher = copy.to_bytes();
}
