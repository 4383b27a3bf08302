//! The kernels, each written once for every instruction set. [`crate::Engine`] documents them.

pub mod element;
pub mod eliminate;
mod karatsuba;
pub mod planes;
pub mod product;
pub mod syndromes;
