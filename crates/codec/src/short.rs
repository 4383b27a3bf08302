//! The short form of an encoder's packets, without what both ends know: their coefficients, and the payloads that are all padding.
//! So it is the batch, padded to whole payloads, and then the 2t payloads of parity.
//!
//! What is left out cannot be wrong, so errors of rank t in the rest are errors of rank t at most in the whole.

use crate::{Encoder, Shape};

/// The packets whose payloads are sent: those that hold some of a batch of `len` bytes, and those of parity.
fn sent(shape: Shape, len: usize) -> impl Iterator<Item = usize> {
    (0..len.div_ceil(shape.payload_len())).chain(shape.k..shape.n)
}

/// The bytes that are sent for a batch of `len`.
pub fn len(shape: Shape, len: usize) -> usize {
    sent(shape, len).count() * shape.payload_len()
}

/// Encodes a batch that fits the shape.
pub fn encode(encoder: &mut Encoder, shape: Shape, batch: &[u8]) -> Vec<u8> {
    let mut packets = vec![0; shape.n * shape.packet_len()];
    encoder.encode(shape, batch, &mut packets);
    shorten(shape, batch.len(), &packets)
}

/// Takes the n packets that encode a batch of `len` bytes.
fn shorten(shape: Shape, len: usize, packets: &[u8]) -> Vec<u8> {
    let payload = |packet| &packets[packet * shape.packet_len() + shape.n..][..shape.payload_len()];
    Vec::from_iter(sent(shape, len).map(payload)).concat()
}

/// Gives the n packets back. Payloads that are missing count as zeros, and so as errors.
pub fn restore(shape: Shape, len: usize, payloads: &[u8]) -> Vec<u8> {
    let mut packets = vec![0; shape.n * shape.packet_len()];
    packets.chunks_mut(shape.packet_len()).enumerate().for_each(|(index, packet)| packet[index] = 1);
    for (packet, payload) in sent(shape, len).zip(payloads.chunks(shape.payload_len())) {
        packets[packet * shape.packet_len() + shape.n..][..payload.len()].copy_from_slice(payload);
    }
    packets
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packets_come_back_whole_and_no_length_of_input_panics() {
        for (k, t) in [(36, 4), (1, 0), (1, 25), (8, 2)] {
            for batch_len in [0, 1, 50, 51, 52, 1000, 1836, 1837, 49_152] {
                let shape = Shape::for_len(k, t, batch_len).unwrap();
                let batch = Vec::from_iter((1..=batch_len).map(|at| (at % 251) as u8));
                let mut packets = vec![0; shape.n * shape.packet_len()];
                Encoder::new().encode(shape, &batch, &mut packets);
                let short = shorten(shape, batch_len, &packets);
                assert_eq!(short.len(), len(shape, batch_len));
                assert_eq!(restore(shape, batch_len, &short), packets);
                for junk in [0, 1, short.len().saturating_sub(1), short.len() + 1, 2 * packets.len()] {
                    assert_eq!(restore(shape, batch_len, &vec![7; junk]).len(), packets.len());
                }
            }
        }
    }
}
