//! What a receiver can learn about an error once it has the true batch.

use rankcast_field::{Engine, Matrix, Rows};

use crate::scratch::List;
use crate::span::Span;
use crate::{Encoder, Rank, Shape, mix};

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

    /// The n packets that the source would have had to send for honest relays to make `received` of them. Each of those
    /// comes with the n coefficients that it should have had. Where they leave a choice, the earlier ones and then the
    /// truth decide.
    ///
    /// ```
    /// use rankcast_codec::{Shape, Truth};
    ///
    /// let truth = Truth::new(Shape::new(1, 3, 1)?, b"open");
    /// let [first, second, third] = [0, 1, 2].map(|at| truth.packets().nth(at).unwrap());
    /// let spoiled = vec![7; first.len()];
    /// let apparent = truth.apparent([(&[0, 1, 0][..], &spoiled[..]), (&[0, 2, 0][..], second)]);
    /// assert_eq!(apparent, [first, &spoiled, third].concat());
    /// # Ok::<(), rankcast_codec::ShapeError>(())
    /// ```
    pub fn apparent<'a>(&'a self, received: impl IntoIterator<Item = (&'a [u8], &'a [u8])>) -> Vec<u8> {
        let (n, len) = (self.shape.n, self.shape.packet_len());
        let received = received.into_iter().filter(|(row, packet)| row.len() == n && packet.len() == len);
        let all = received.chain(self.packets().map(|packet| (&packet[..n], packet)));
        let (mut rank, mut span, mut basis) = (Rank::new(n), Span::default(), Vec::new());
        for (row, packet) in all.filter(|(row, _)| rank.insert(row)) {
            // Reducing the left half to the identity leaves its inverse in the right.
            let mut wide = [row, &vec![0; n]].concat();
            wide[n + basis.len()] = 1;
            span.absorb(self.engine, &mut wide);
            basis.push(packet);
        }
        let inverse = span.reduced(self.engine).into_iter().flat_map(|(_, row)| row.into_iter().skip(n));
        let mut apparent = vec![0; n * len];
        mix(&Vec::from_iter(inverse), &basis, &mut apparent, len);
        apparent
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
