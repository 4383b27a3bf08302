//! Finds the link of a neighbour that dials out: by its label, or by the address that it has proved.

use rankcast_link::unlabel;
use rankcast_topology::{LinkId, stand_in};
use rankcast_wire::Counter;

use super::Links;
use crate::{Datagrams, Host, Route, worker::Worker};

impl<O: Clone> Links<O> {
    /// Gives a read that starts with a label to the link that it names. Returns false if it has none.
    pub(super) fn sort_labelled(
        &mut self,
        datagrams: &Datagrams,
        local: &mut Worker<O>,
        host: &mut dyn Host<O>,
    ) -> bool {
        let &Datagrams { route: Route { near, far: from }, ref read, segment, reached } = datagrams;
        let Some(far) = unlabel(&read.bytes).map(|(node, _)| stand_in(node, near)) else { return false };
        match self.routes.get(&Route { near, far }) {
            Some(&link) => self.hear(link, reached, Some(from), read.bytes.chunks(segment), local, host),
            None => {
                self.known.note_stray(near, far, reached);
                host.count(Counter::Stray, datagrams.count());
            }
        }
        true
    }

    /// Notes where a link's caller has proved to be. A NAT may have given it an address that another has had.
    pub(super) fn follow_caller(&mut self, link: LinkId) {
        if let Some(slot) = self.slots.get_mut(&link)
            && let Some(far) = slot.link.take_caller()
        {
            let listed = Route::of(slot.link.terms());
            if self.callers.insert(Route { far, ..listed }, listed) != Some(listed) {
                self.callers.retain(|proved, other| *other != listed || proved.far == far);
            }
        }
    }
}
