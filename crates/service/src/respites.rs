//! Time for a publisher to work between questions about it.
//!
//! Each question ends its call, and bars the connections on which it may be opening the next. Questions that come
//! faster than it reconnects would keep it out for ever. So once it is seen to be trying, they wait.

use std::{collections::BTreeMap, sync::Mutex, time::Duration};

use tokio::time::{Instant, sleep_until};

use crate::connection::lock;

/// A publisher is left alone for so many times as long as it was kept out. Coming back takes it two round trips or
/// more, and it then needs three to settle its old offers and make new ones.
const FACTOR: u32 = 4;
/// Enough for either of those over a satellite. A question may wait out two, within the 10 s that clients allow.
const LONGEST: Duration = Duration::from_secs(3);
/// One that has been out for this long is gone. It is more than a round of its other sources takes.
const GONE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Respites(Mutex<BTreeMap<String, Respite>>);

struct Respite {
    /// Since when questions have kept the publisher out.
    out_since: Option<Instant>,
    until: Instant,
}

impl Respites {
    /// A question has ended this publisher's call, or kept one from opening.
    pub fn put_out(&self, id: &str) {
        let (mut all, now) = (lock(&self.0), Instant::now());
        all.retain(|_, respite| now < respite.until + GONE);
        let respite = all.entry(id.into()).or_insert(Respite { out_since: None, until: now });
        respite.grant(now);
        respite.out_since.get_or_insert(now);
    }

    /// It has opened a call.
    pub fn let_in(&self, id: &str) {
        if let Some(respite) = lock(&self.0).get_mut(id) {
            respite.grant(Instant::now());
            respite.out_since = None;
        }
    }

    /// Waits until it may be disturbed.
    pub async fn wait(&self, id: &str) {
        let end = || lock(&self.0).get(id).map(|respite| respite.until).filter(|&end| Instant::now() < end);
        while let Some(end) = end() {
            sleep_until(end).await;
        }
    }
}

impl Respite {
    fn grant(&mut self, now: Instant) {
        let out_for = self.out_since.map(|since| now - since).filter(|&time| time < GONE);
        self.until = self.until.max(now + LONGEST.min(FACTOR * out_for.unwrap_or_default()));
        self.out_since = self.out_since.filter(|_| out_for.is_some());
    }
}
