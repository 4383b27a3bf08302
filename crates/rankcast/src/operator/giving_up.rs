//! No command gives up a stream's acknowledged batches unless the operator names that stream (journal/giving-up.md).

use std::collections::BTreeSet;

use anstream::println;
use anyhow::{Result, ensure};
use rankcast_topology::{Stream, StreamId, Topology};

#[derive(clap::Args)]
pub struct GiveUp {
    /// Go on though this stream may lose acknowledged batches. Put commas between names
    // Off by default, as the loss is for good. Turn it on once the stream's subscribers have finished, or when nothing
    // can bring its keepers back. See journal/giving-up.md.
    #[arg(long, value_name = "STREAM", value_delimiter = ',')]
    give_up: Vec<String>,
    /// Go on delivering what a source committed under a key that this version revokes
    // Off by default, as those may be a thief's. Turn it on if they cannot be, and else revoke with `log expire`. See
    // journal/revoking-in-a-script.md.
    #[arg(long)]
    deliver_revoked: bool,
}

/// Why a stream may lose acknowledged batches.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Loss {
    pub stream: String,
    pub cause: String,
}

impl GiveUp {
    /// Refuses each loss whose stream it does not name. The refusal says that nothing was `done`.
    pub fn check(&self, losses: impl IntoIterator<Item = Loss>, done: &str) -> Result<()> {
        let losses = BTreeSet::from_iter(losses);
        let is_named = |loss: &Loss| {
            self.give_up.iter().any(|name| name.trim().to_lowercase() == loss.stream.to_lowercase())
        };
        let streams = BTreeSet::from_iter(losses.iter().map(|loss| loss.stream.as_str()));
        let lines = losses.iter().map(|Loss { stream, cause }| format!("\n  stream {stream}: {cause}"));
        ensure!(
            losses.iter().all(is_named),
            "nothing was {done}, as acknowledged batches may be lost:{}\nTo go on all the same, add `--give-up {}`",
            String::from_iter(lines),
            Vec::from_iter(streams).join(",")
        );
        Ok(())
    }

    /// Refuses to revoke a source's key with no word on what becomes of its batches.
    pub fn check_revoked(&self, before: &Topology, next: &Topology, done: &str) -> Result<()> {
        for stream in undiscarded(before, next) {
            ensure!(
                self.deliver_revoked,
                "nothing was {done}, and the key is not revoked yet: stream {stream} may hold a thief's batches under it. To \
                 deliver them, add `--deliver-revoked`. To discard those below number N, apply with `rankcast log expire \
                 {stream} --before N`, or give the stream `expire_before = N`"
            );
            println!("  ! stream {stream} still delivers what was committed under the revoked key");
        }
        Ok(())
    }
}

const DRAIN: &str = "First stop its publishers, and let its subscribers finish";

/// The streams of `before` whose logs end with `next`.
pub fn dropped<'a>(before: &'a Topology, next: &'a Topology) -> impl Iterator<Item = Loss> + 'a {
    before.streams.iter().filter_map(|(&id, stream)| {
        let cause = match next.stream_named(&stream.name) {
            Some(now) if now == id => return None,
            Some(_) => "it starts anew, without its batches",
            None => "it is deleted or renamed, and its batches go with it",
        };
        Some(Loss { stream: stream.name.clone(), cause: format!("{cause}. {DRAIN}") })
    })
}

/// The streams that a merge takes to a later era than one `side` has, where their logs may have gone on.
pub fn overtaken<'a>(side: &'a Topology, merged: &'a Topology) -> impl Iterator<Item = Loss> + 'a {
    raised(side, merged).map(|(_, stream)| Loss {
        stream,
        cause: format!(
            "the merge ends the era that it has in version {}. {DRAIN} on that side",
            side.version
        ),
    })
}

/// The streams whose eras were raised by hand. Only a running mesh shows what that gives up.
pub fn unordered<'a>(before: &'a Topology, next: &'a Topology) -> impl Iterator<Item = Loss> + 'a {
    raised(before, next).filter(|(id, _)| next.order(*id).is_none()).map(|(_, stream)| Loss {
        cause: format!("its era is raised with no restart order. `rankcast log restart {stream} --print` makes one, and says what is at risk"),
        stream,
    })
}

/// The streams that stay, and go to a later era.
pub fn raised<'a>(before: &'a Topology, next: &'a Topology) -> impl Iterator<Item = (StreamId, String)> + 'a {
    let is_raised = |id, stream: &Stream| {
        next.stream_named(&stream.name) == Some(id) && next.streams[&id].era > stream.era
    };
    before.streams.iter().filter(move |&(&id, it)| is_raised(id, it)).map(|(&id, it)| (id, it.name.clone()))
}

/// The streams in which `next` revokes a source's key, and discards none of what that key has signed.
fn undiscarded<'a>(before: &'a Topology, next: &Topology) -> Vec<&'a str> {
    let streams = before.streams.iter().filter(|&(&id, stream)| {
        let held = stream.sources.iter().filter_map(|&source| before.key(source));
        held.chain(stream.former_keys.iter().map(|&(_, key)| key)).any(|key| next.is_revoked(key))
            && next.streams.contains_key(&id)
            && next.expire_before(id) <= before.expire_before(id)
    });
    streams.map(|(_, stream)| stream.name.as_str()).collect()
}
