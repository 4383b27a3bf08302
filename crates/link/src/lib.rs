//! One link between two neighbours, without I/O: datagrams and the time go in, and datagrams,
//! events and a deadline come out.
//!
//! A [`Link`] holds the QUIC connection, which authenticates the neighbour and carries messages.
//! Each time it comes up it hands out a [`Session`]. From that, every thread makes its own
//! [`Channel`] to seal and open frames. The [`Gate`] is what those threads share: the scheduler and
//! the health counts. [`runs`] sorts arriving datagrams between the two.

mod caller;
mod datagram;
mod flow;
mod frames;
mod gate;
mod link;
mod live;
mod liveness;
mod messages;
mod rekey;
mod sounding;
mod terms;

pub use caller::unlabel;
pub use datagram::{Kind, MAX_BATCH_BYTES, MAX_BATCH_DATAGRAMS, runs};
pub use flow::{LaneGauge, Ticket};
pub use frames::{Channel, Cipher, Grant, Session, Throttle, batch_len};
pub use gate::Gate;
pub use link::{Event, Link};
pub use liveness::FullSize;
pub use messages::Keyring;
pub use terms::Terms;
