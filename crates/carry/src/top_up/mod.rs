//! Top-ups: on a feed that has them, a child asks for the frames of a parcel that did not come, and its parent
//! sends the same frames again. So they lie under the root that it has already signed.

mod asking;
mod retained;

pub(crate) use asking::Asking;
pub use retained::Retained;
