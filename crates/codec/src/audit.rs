//! What a receiver can learn about an error once it has the true batch.

use rankcast_field::{Engine, Matrix, Rows};

use crate::scratch::List;
use crate::span::Span;
use crate::{Encoder, Shape};

/// The packets that a source really sent, to check received ones against.
///
/// ```
/// use rankcast_codec::{Shape, Truth};
///
/// let truth = Truth::new(Shape::new(3, 5, 1)?, b"open breaker 7");
/// let mut altered = truth.packets().next().unwrap().to_vec();
/// assert!(truth.is_clean(&altered));
/// altered[20] ^= 6;
/// assert_eq!(truth.are_clean(&[&altered, truth.packets().last().unwrap()]), [false, true]);
/// assert_eq!(truth.error(&[&altered]).unwrap().locations, [[6]]);
/// # Ok::<(), rankcast_codec::ShapeError>(())
/// ```
#[derive(Clone, Debug)]
pub struct Truth {
    engine: Engine,
    shape: Shape,
    packets: Vec<u8>,
}

/// An error, split so that the residual of received packet j is Σ_i `locations[i][j]` · `values[i]`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ErrorSpaces {
    /// A basis of the location space: each vector has one byte for each received packet.
    pub locations: Vec<Vec<u8>>,
    /// The reduced basis of the value space. Receivers that saw the same space get the same bytes.
    pub values: Vec<Vec<u8>>,
}

impl ErrorSpaces {
    /// The rank of the error: 0 when every packet is clean.
    pub fn rank(&self) -> usize {
        self.values.len()
    }
}

impl Truth {
    /// Encodes `batch` again.
    ///
    /// # Panics
    /// If the shape is not valid, or the batch is over its capacity.
    pub fn new(shape: Shape, batch: &[u8]) -> Self {
        let mut packets = vec![0; shape.n * shape.packet_len()];
        Encoder::new().encode(shape, batch, &mut packets);
        Self { engine: Engine::best(), shape, packets }
    }

    /// The source's n packets.
    pub fn packets(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        self.packets.chunks_exact(self.shape.packet_len())
    }

    /// The packet's payload, less the payload that its coefficients call for. It is all zeros when the
    /// packet is clean, and `None` when the packet has the wrong length.
    pub fn residual(&self, packet: &[u8]) -> Option<Vec<u8>> {
        self.residuals(&[packet])
    }

    /// Whether `packet` is a combination of the source's packets.
    pub fn is_clean(&self, packet: &[u8]) -> bool {
        self.residual(packet).is_some_and(|residual| self.engine.first_nonzero(&residual).is_none())
    }

    /// [`Truth::is_clean`] for each of `packets`, in far less time than one by one.
    pub fn are_clean(&self, packets: &[&[u8]]) -> Vec<bool> {
        let Some(residuals) = self.residuals(packets) else {
            return packets.iter().map(|packet| self.is_clean(packet)).collect();
        };
        residuals
            .chunks(self.shape.payload_len())
            .map(|row| self.engine.first_nonzero(row).is_none())
            .collect()
    }

    /// The error in `packets`, whatever its rank, or `None` if one has the wrong length.
    pub fn error(&self, packets: &[&[u8]]) -> Option<ErrorSpaces> {
        let (residuals, len) = (self.residuals(packets)?, self.shape.payload_len());
        let mut span = Span::default();
        residuals.clone().chunks_exact_mut(len).for_each(|residual| span.absorb(self.engine, residual));
        // In a reduced basis, a row's weights can be read off at the leads.
        let location = |lead| residuals.chunks_exact(len).map(|residual| residual[lead]).collect();
        let (locations, values) =
            span.reduced(self.engine).into_iter().map(|(lead, value)| (location(lead), value)).unzip();
        Some(ErrorSpaces { locations, values })
    }

    fn residuals(&self, packets: &[&[u8]]) -> Option<Vec<u8>> {
        let (n, len) = (self.shape.n, self.shape.payload_len());
        let mut coefficients = Vec::with_capacity(packets.len() * n);
        let mut residuals = Vec::with_capacity(packets.len() * len);
        for packet in packets {
            if packet.len() != self.shape.packet_len() {
                return None;
            }
            coefficients.extend_from_slice(&packet[..n]);
            residuals.extend_from_slice(&packet[n..]);
        }
        let payloads: List = self.packets().map(|packet| &packet[n..]).collect();
        let out = Rows::new(&mut residuals, packets.len(), len, len);
        self.engine.add_product(Matrix::new(&coefficients, n), &payloads, out);
        Some(residuals)
    }
}
