//! A liar tops a parcel up with the frames that it really sent, and not with those of the honest relay in it.

use rankcast_carry::Retained;
use rankcast_protocol::Input;
use rankcast_topology::LinkId;
use rankcast_wire::{Action, Outbox};

use super::Relay;

#[derive(Default)]
pub struct TopUps(Retained);

impl TopUps {
    /// Takes the requests out of an input. Returns the answers, which `out` must be empty for.
    pub fn intercept(&mut self, input: &mut Input, out: &mut Outbox) -> Vec<Action> {
        if let Input::Frames { link, frames } = input {
            self.0.answer(*link, frames, out);
        }
        std::mem::take(&mut out.actions)
    }

    /// Keeps the parcels that are on their way out, lies and all.
    pub fn keep(&mut self, relay: &Relay, out: &Outbox) {
        self.0.sweep(out.now);
        for action in &out.actions {
            if let Action::Frames { link, frames, .. } = action
                && let Some(timing) = timing(relay, *link)
            {
                self.0.keep(*link, timing, frames, out.now);
            }
        }
    }
}

fn timing(relay: &Relay, link: LinkId) -> Option<rankcast_plan::TopUps> {
    let child = relay.me.mesh.neighbour(relay.me.node, link)?.node;
    let mut feeds = relay.plans.iter().flat_map(|(.., plan)| {
        let of_stages = plan.stages.iter().filter(move |stage| stage.node == child).map(|stage| &stage.feeds);
        of_stages.chain(plan.sink(child).map(|sink| &sink.feeds)).flatten()
    });
    let feed = feeds.find(|feed| feed.link == Some(link) && feed.has_top_ups())?;
    rankcast_plan::TopUps::new(&relay.me.mesh, link, relay.me.node, feed.loss)
}
