//! Messages between two processes of one machine, through a ring in shared memory for each direction.
//!
//! Neither side trusts the other. Each makes the memory that it writes, and seals it, so its peer can only read it.
//! Whatever the peer's memory holds, the worst result is an error or a message of any bytes. No call blocks.
//!
//! | module | job |
//! | --- | --- |
//! | `region` | sealed memory, and every access to it |
//! | [`queue`] | the rings' layout and positions, with no IO |
//! | `channel` | sleeping and waking, by a Unix socket for each direction, which also shows the peer's end |
//! | `handshake` | the exchange of descriptors |

mod channel;
mod handshake;
pub mod queue;
mod region;

pub use channel::{Patience, PeerPatience, Receiver, Sender};
pub use handshake::{Offer, connect};
pub use region::{OwnRegion, PeerRegion};

fn broken(problem: &str) -> std::io::Error {
    std::io::Error::new(std::io::ErrorKind::InvalidData, format!("the peer {problem}"))
}
