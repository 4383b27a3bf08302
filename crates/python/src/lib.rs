//! `rankcast._native`: the Rust client, for the package in `clients/python`.
//!
//! Three rules keep signals, forks and the interpreter's exit harmless. `journal/python-binding.md` says why.
//!
//! 1. Nothing here blocks or releases the GIL. A call that may wait returns a [`wait::Wait`], and Python sleeps.
//! 2. Nothing here runs Python code, so no signal's handler comes between an effect and its result.
//! 3. The runtime's thread touches no Python object.

mod client;
mod confirmer;
mod history;
mod process;
mod publisher;
mod subscriber;
mod values;
mod wait;

#[pyo3::pymodule(gil_used = true)]
mod _native {
    #[pymodule_export]
    use crate::{
        client::Client,
        confirmer::Confirmer,
        history::Audit,
        process::take_warnings,
        publisher::{Outcomes, Publisher},
        subscriber::{Mark, Subscriber},
        values::{Endpoint, format_position, parse_position, set_classes},
    };

    #[pymodule_export]
    const MAX_BATCH_BYTES: usize = rankcast_client::MAX_BATCH_BYTES;
}
