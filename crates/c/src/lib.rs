//! The Rust client, as a C library. `include/rankcast.h` is generated from it, and states what callers promise.

mod arguments;
mod publisher;
mod status;
mod subscriber;

use std::time::Duration;

use tokio::runtime::{Builder, Runtime};

use crate::status::Failure;

/// A handle's own thread, which keeps its connections alive between calls.
fn runtime() -> Result<Runtime, Failure> {
    let runtime = Builder::new_multi_thread().worker_threads(1).thread_name("rankcast").enable_all().build();
    Ok(runtime.map_err(|error| rankcast_client::Error::Unavailable(error.to_string()))?)
}

fn millis(ms: u32) -> Duration {
    Duration::from_millis(ms.into())
}
