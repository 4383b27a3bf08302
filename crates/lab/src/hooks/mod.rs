//! What the lab wraps around a real node: its lanes, its processor, its disk and its links.

mod disk;
mod post;
mod shaper;
mod throttle;

pub use disk::{Unsynced, WatchedDisk};
pub use post::{Post, PostOrders, Report};
pub use shaper::{Line, wire_conditions};
pub use throttle::{Throttle, cpu_time};
