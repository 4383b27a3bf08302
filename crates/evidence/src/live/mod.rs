//! Evidence on the live path: checking what parents send, and accounting for what is sent on.

mod emitter;
pub(crate) mod entry;
mod mix;
mod tentative;
mod trail;
mod voucher;

pub use emitter::{Emission, Emitter};
pub use mix::Mix;
pub use tentative::Tentative;
pub use trail::{Flaw, Trail};
pub use voucher::{Intake, Voucher};
