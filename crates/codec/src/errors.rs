//! Spoiled packets, told in a few bytes each to somebody who has the true ones and has seen the same errors.

use rankcast_field::{Engine, Matrix, Rows, scalar};

use crate::{mix, span::Span};

/// The span of the differences between some packets and the true ones.
///
/// Mixing keeps errors within that span. So another packet that the same errors have spoiled follows from the true one and
/// from its own bytes in as many columns as the span has dimensions.
///
/// ```
/// let errors = rankcast_codec::Errors::between([(&[1, 1, 1][..], &[1, 0, 3][..])]);
/// assert_eq!(Vec::from_iter(errors.columns()), [1]);
/// let mut packet = [8, 8, 8];
/// errors.spoil(&mut packet, &[8 ^ 2]);
/// assert_eq!(packet, [8, 8 ^ 2, 8 ^ 4]);
/// ```
#[derive(Clone, Debug)]
pub struct Errors {
    /// Each row has a 1 in its own column, and a 0 in those of the others.
    basis: Vec<(usize, Vec<u8>)>,
}

impl Errors {
    /// Takes pairs of a true packet and what came in its place, all of one length.
    pub fn between<'a>(pairs: impl IntoIterator<Item = (&'a [u8], &'a [u8])>) -> Self {
        let (engine, mut span) = (Engine::best(), Span::default());
        for (truth, packet) in pairs {
            span.absorb(engine, &mut Vec::from_iter(truth.iter().zip(packet).map(|(a, b)| a ^ b)));
        }
        Self { basis: span.reduced(engine) }
    }

    /// The columns that determine an error of the span.
    pub fn columns(&self) -> impl ExactSizeIterator<Item = usize> {
        self.basis.iter().map(|&(column, _)| column)
    }

    /// Adds to a true packet the error that gives it these `bytes` in the columns.
    pub fn spoil(&self, packet: &mut [u8], bytes: &[u8]) {
        for ((column, row), byte) in self.basis.iter().zip(bytes) {
            let (weight, len) = (packet[*column] ^ byte, packet.len());
            Engine::best().add_product(Matrix::new(&[weight], 1), &[row], Rows::new(packet, 1, len, len));
        }
    }

    /// For each column, the weight that makes a [`blind_checksum`] with these `weights` blind to the span.
    pub fn blinders(&self, weights: &[u8]) -> impl Iterator<Item = u8> {
        self.basis.iter().map(|(_, row)| dot(weights, row))
    }
}

fn dot(weights: &[u8], row: &[u8]) -> u8 {
    weights.iter().zip(row).fold(0, |sum, (&weight, &byte)| sum ^ scalar::mul(weight, byte))
}

/// A checksum of packets that no error of one span changes, given its columns, each with its [blinder](Errors::blinders).
/// With random `weights`, any other error changes it but for 1 time in 128.
///
/// # Panics
/// Unless there is a weight for each of a packet's bytes and then one for each packet, and the columns lie within a packet.
pub fn blind_checksum(packets: &[&[u8]], weights: &[u8], blinders: impl Iterator<Item = (usize, u8)>) -> u8 {
    let (of_bytes, of_packets) = weights.split_at(weights.len() - packets.len());
    let mut sum = vec![0; of_bytes.len()];
    mix(of_packets, packets, &mut sum, of_bytes.len());
    blinders.fold(dot(of_bytes, &sum), |check, (column, blinder)| check ^ scalar::mul(blinder, sum[column]))
}
