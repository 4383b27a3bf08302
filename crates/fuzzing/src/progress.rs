//! A monitor's record of progress, as `rankcast proof progress` reads it.
//!
//! An input is a line of JSON, or the bytes that a line holds in base64.

use base64::{Engine, engine::general_purpose::STANDARD};
use rankcast_protocol::reread_progress;
use rankcast_wire::Event;

use crate::recording::RECORDING;

pub fn seeds() -> Vec<Vec<u8>> {
    let forms = |event: &Event| {
        let Event::Progress { signed, .. } = event else { return None };
        Some([serde_json::to_vec(event).ok()?, STANDARD.decode(signed).ok()?])
    };
    RECORDING.events.iter().filter_map(forms).flatten().collect()
}

/// Whatever verifies must be something that a receiver said.
pub fn run(data: &[u8]) {
    let signed = match serde_json::from_slice(data) {
        Ok(Event::Progress { signed, .. }) => signed,
        _ => STANDARD.encode(data),
    };
    if let Ok(event) = reread_progress(&signed, &RECORDING.mesh) {
        assert!(RECORDING.events.contains(&event), "{event:?}");
    }
}
