//! Honest relays that pass a liar's errors on, over long links that lose much. Whatever the losses do to
//! the evidence, only the liar may be named.

use super::{Draft, List, round};

const DURATION: f64 = 1.6;

pub(super) fn fill(draft: &mut Draft) {
    let (quarantine, plan) = (draft.chance(0.3), draft.pick(&["lean", "lean", "n-1"]));
    draft.set(format!("duration = {DURATION}\nquarantine = {quarantine}\nplan = {plan:?}"));
    // Evidence goes missing by the flight, so what counts is many flights. Small ones are cheap.
    let (rate, size) = (draft.pick(&[150, 500, 1000, 1000]), draft.pick(&[20, 200, 200, 2000]));
    let arrivals = draft.pick(&["even", "poisson", "clumped"]);
    draft.set(format!("traffic = {{ rate = {rate}, size = {size}, arrivals = {arrivals:?} }}"));
    let far = mesh(draft);
    let (from, lasts) = (draft.between(0.1, 0.4), draft.between(0.4, 1.0));
    let kind = draft.pick(&["error", "error", "error", "coefficients", "flip-bit", "forge", "false-bytes"]);
    let (rank, share) = (draft.pick(&[1, 2, 2, 4, 12]), draft.pick(&[0.4, 1.0, 1.0]));
    let until = round(from + lasts);
    draft.add(
        List::Liar,
        format!("relay = \"liar\", kind = {kind:?}, rank = {rank}, share = {share}, from = {from}, until = {until}"),
    );
    // The fade covers the lies, and outlasts them.
    let (at, lasts) = (draft.between(0.0, from), draft.between(1.2, 2.2));
    let (loss, burst) = (draft.between(0.15, 0.45), draft.pick(&[1, 1, 1, 4, 12]));
    draft.add(
        List::Fault,
        format!(
            "kind = \"degrade\", links = {far:?}, at = {at}, for = {lasts}, loss = {loss}, burst = {burst}"
        ),
    );
}

/// A chain from the liar, and maybe a way round it. Returns the names of the long links.
fn mesh(draft: &mut Draft) -> Vec<String> {
    let mut far = Vec::new();
    let mut link = |draft: &mut Draft, from: &str, to: &str, long: bool| {
        let delay = if long { draft.between(40.0, 400.0) } else { 1.0 };
        let (jitter, loss) = (draft.pick(&[0, 0, 0, 5]), draft.pick(&[0.0, 0.0, 0.02]));
        draft.link(from, to, format!("delay_ms = {delay}, jitter_ms = {jitter}, loss = {loss}"));
        far.extend(long.then(|| format!("{from}--{to}")));
    };
    draft.node("center", "source");
    let (mut last, chain) = ("center", draft.count(2, 3));
    for relay in ["liar", "honest1", "honest2"].into_iter().take(chain) {
        draft.node(relay, "relay");
        let long = last != "center" && draft.chance(0.25);
        link(draft, last, relay, long);
        last = relay;
    }
    let bypass = draft.chance(0.25);
    if bypass {
        draft.node("bypass", "relay");
        link(draft, "center", "bypass", false);
    }
    for receiver in ["north", "south"] {
        draft.node(receiver, "receiver");
        link(draft, last, receiver, true);
        if bypass && draft.chance(0.7) {
            link(draft, "bypass", receiver, true);
        }
    }
    far
}
