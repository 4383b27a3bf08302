//! Arithmetic in K = GF(256) modulo 0x11B, and in its extension F = K\[x\] / (x^51 − 3).
//!
//! An [`Engine`] runs every kernel on one instruction set. Each kernel is written once, in `kernels`,
//! over the few 64-byte operations that each instruction set supplies in `lanes`.
//!
//! ```
//! use rankcast_field::{Engine, Matrix, Rows, scalar};
//!
//! let mut sum = [0; 3];
//! let inputs: [&[u8]; 2] = [&[1, 2, 3], &[4, 5, 6]];
//! Engine::best().product(Matrix::new(&[7, 1], 2), &inputs, Rows::new(&mut sum, 1, 3, 3));
//! assert_eq!(sum[2], scalar::mul(7, 3) ^ 6);
//! ```

mod block;
mod cache;
mod engine;
mod kernels;
mod lanes;
mod rows;
pub mod scalar;

pub use block::{BLOCK, Block};
pub use cache::prefetch;
pub use engine::Engine;
pub use kernels::element::POWERS;
pub use kernels::eliminate::Pivots;
pub use rows::{Matrix, Rows};

/// The degree of F over K, so the bytes in an element of F.
pub const DEGREE: usize = 51;
