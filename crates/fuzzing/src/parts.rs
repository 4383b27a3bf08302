//! Makes parts for the fuzzers to start from. Real ones take a full link, which the recording does not have.

use rankcast_carry::Parcel;
use rankcast_codec::{Shape, Truth};
use rankcast_order::message::{Body, RepairMessage};
use rankcast_protocol::Input;
use rankcast_wire::{decode, encode};

use crate::recording::RECORDING;

/// The repair in `bytes` as spoiled parts with a real trail. They do not decode whole, but their first n packets do,
/// so each is pooled, corrected and judged.
pub fn spoiled(bytes: &[u8]) -> Option<Vec<u8>> {
    let RepairMessage::Batches { header, mut batches, serial } = decode(bytes)? else { return None };
    let flight = header.peek().ok()?;
    let mut parcels =
        RECORDING.tapes.iter().flat_map(|tape| &tape.inputs).filter_map(|(.., input)| match input {
            Input::Frames { frames, .. } => Parcel::parse(frames),
            _ => None,
        });
    let trail = parcels.find(|parcel| parcel.label.header == header && parcel.label.stage > 0)?.voucher;
    for (index, body) in &mut batches {
        let (Body::Plain(batch) | Body::Short(batch)) = body else { return None };
        let len = flight.generations.get(usize::from(*index))?.len as usize;
        let shape = Shape::for_len(flight.code.k.into(), flight.code.t.into(), len).ok()?;
        let truth = Truth::new(shape, batch.get(..len)?);
        let mut packets = Vec::from_iter(truth.packets().chain(truth.packets()).map(<[u8]>::to_vec));
        for (at, packet) in packets.iter_mut().enumerate().skip(shape.n - 1) {
            packet[shape.n + at % shape.n] ^= 1;
        }
        *body = Body::Vouched { packets: packets.concat().into(), trail: trail.clone() };
    }
    Some(encode(&RepairMessage::Batches { header, batches, serial }).to_vec())
}
