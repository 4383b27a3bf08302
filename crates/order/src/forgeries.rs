//! Limits the signature checks that a neighbour can waste.

use std::collections::BTreeMap;

use rankcast_topology::{LinkId, Rejected};
use rankcast_wire::{Budget, Counter, Outbox, Time};

/// The failed checks a second, and at once, that one link may cause: 0.3% of a core.
const ALLOWED: u64 = 100;

/// What each link has left to waste.
#[derive(Default)]
pub(crate) struct Forgeries(BTreeMap<LinkId, Budget>);

impl Forgeries {
    /// Runs a check on what `link` brought, unless too many of its checks have failed lately.
    pub fn check<T>(
        &mut self,
        link: LinkId,
        out: &mut Outbox,
        check: impl FnOnce() -> Result<T, Rejected>,
    ) -> Option<T> {
        let checked = self.budget(link).has(out.now, 1).then(check).and_then(Result::ok);
        if checked.is_none() {
            self.charge(link, out.now);
            out.count(Counter::Malformed, 1);
        }
        checked
    }

    /// Counts a check against a link.
    pub fn charge(&mut self, link: LinkId, now: Time) {
        self.budget(link).take(now, 1);
    }

    fn budget(&mut self, link: LinkId) -> &mut Budget {
        self.0.entry(link).or_insert_with(|| Budget::new(ALLOWED as f64, ALLOWED))
    }
}
