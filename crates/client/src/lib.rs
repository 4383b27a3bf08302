//! The Rust client of a rankcast node. It runs on tokio.
//!
//! ```no_run
//! use std::time::Duration;
//!
//! use rankcast_client::{Endpoint, Kind, Publisher, Start, Subscriber};
//!
//! # async fn example() -> Result<(), rankcast_client::Error> {
//! let mut publisher = Publisher::builder("dispatch", [Endpoint::local("grid/source-1")]).open().await?;
//! let receipt = publisher.send("open breaker 7".into(), Some(Duration::from_secs(2))).await?;
//! println!("committed as {:?}", receipt.await?.seq);
//!
//! let start = Start::Oldest("north".into());
//! let mut subscriber = Subscriber::new([Endpoint::local("grid/receiver-1")], [start]);
//! loop {
//!     if let Kind::Batch(batch) = subscriber.next().await?.kind
//!         && batch.is_fresh(Duration::from_secs(10))
//!     {
//!         println!("{}: {:?}", batch.seq, batch.payload);
//!     }
//! }
//! # }
//! ```

mod client;
pub mod clock;
mod confirmer;
mod endpoint;
mod error;
mod event;
mod history;
mod position;
mod publisher;
mod replies;
mod rings;
mod subscriber;
mod tls;
pub mod transport;
mod watched;

/// The messages and stubs of `rankcast.proto`.
pub mod proto {
    tonic::include_proto!("rankcast.v1");
}

pub use client::{Client, Outcome};
pub use confirmer::{Confirmer, Unconfirmed, Wait};
pub use endpoint::Endpoint;
pub use error::Error;
pub use event::{Batch, Event, GapCause, Kind, State};
pub use history::Audit;
pub use position::{Position, Start};
pub use proto::Reply;
pub use publisher::{Committed, MAX_BATCH_BYTES, Publisher, PublisherBuilder, Receipt};
pub use subscriber::{Consumer, GATEWAY_CONSUMER, MAX_REPLY_BYTES, Mark, Subscriber, check_consumers_starts};
pub use tls::Tls;
