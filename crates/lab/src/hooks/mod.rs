//! What the lab wraps around a real node: its lanes, its processor, its disk and its links.

mod disk;
mod post;
mod shaper;
mod throttle;
mod trace;

pub use disk::{Unsynced, WatchedDisk};
pub use post::{Post, PostOrders, Report};
pub use shaper::{Line, Nic, wire_conditions};
pub use throttle::{Throttle, cpu_time};
pub use trace::Trace;
