//! Lifted Gabidulin codes for random linear network coding.
//!
//! A source [encodes](Encoder) a batch into n packets. Relays [`mix`] whatever packets they have. A
//! receiver [decodes](Decoder) the batch although packets were lost and a liar added errors, as long as
//! 2τ + ρ ≤ n − k, where τ is the rank of the error and the network is ρ short of rank n.
//!
//! ```
//! use rand::{Rng, SeedableRng};
//! use rankcast_codec::{Decoder, Encoder, Shape, mix};
//!
//! let batch = b"open breaker 7";
//! let shape = Shape::for_len(36, 4, batch.len())?;
//! let len = shape.packet_len();
//! let mut sent = vec![0; shape.n * len];
//! Encoder::new().encode(shape, batch, &mut sent);
//!
//! // One packet is damaged, and a relay mixes the damage into all 46 that it sends.
//! sent[..len].fill(0xEE);
//! let mut coefficients = vec![0; 46 * shape.n];
//! rand_chacha::ChaCha8Rng::seed_from_u64(1).fill_bytes(&mut coefficients);
//! let mut mixed = vec![0; 46 * len];
//! mix(&coefficients, &sent.chunks(len).collect::<Vec<_>>(), &mut mixed, len);
//!
//! let mut decoded = vec![0; shape.capacity()];
//! let received: Vec<_> = mixed.chunks(len).collect();
//! let errata = Decoder::new(rand::random()).decode(shape, &received, &mut decoded)?;
//! assert_eq!(&decoded[..batch.len()], batch);
//! assert_eq!(errata.rank(), 1);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```
//!
//! Past that bound the decoder nearly always refuses, but a liar can craft an error that makes it return
//! another valid batch. Sign batches, and check the signature after decoding.

mod audit;
#[cfg(feature = "bench")]
pub mod bench;
#[cfg(feature = "craft")]
pub mod craft;
mod decode;
mod encode;
pub mod erasure;
mod errors;
mod mix;
mod rank;
mod scratch;
mod shape;
pub mod short;
mod span;

pub use audit::{ErrorSpaces, Truth};
pub use decode::{Decoder, Errata, Undecodable};
pub use encode::Encoder;
pub use errors::{Errors, blind_checksum};
pub use mix::{mix, mix_with, stir, stir_coefficients};
pub use rank::Rank;
pub use rankcast_field::Engine;
pub use shape::{Shape, ShapeError};
