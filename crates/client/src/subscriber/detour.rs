//! Fetches a call's ties over a second connection, since on a slow line they lapse behind the batches.

use std::{pin::Pin, time::Duration};

use tokio::time::{Instant, sleep_until, timeout};

use crate::{Client, Endpoint, clock, proto};

/// A tie that takes longer has lapsed several times over.
const PATIENCE: Duration = Duration::from_secs(10);

type Fetch = Pin<Box<dyn Future<Output = Option<(Client, proto::TiesReply)>> + Send>>;

pub(super) struct Detour {
    receiver: Endpoint,
    pub call_id: u64,
    client: Option<Client>,
    /// Kept here, so that a cancelled wait does not start it over.
    fetch: Option<Fetch>,
    due: Instant,
}

impl Detour {
    pub fn new(receiver: &Endpoint, call_id: u64) -> Self {
        Self { receiver: receiver.clone(), call_id, client: None, fetch: None, due: Instant::now() }
    }

    /// The call's current ties, or none if they cannot be had. This is cancel safe.
    pub async fn ties(&mut self) -> Vec<proto::StreamTies> {
        let fetch = self.fetch.get_or_insert_with(|| {
            let (receiver, call_id, client, due) =
                (self.receiver.clone(), self.call_id, self.client.take(), self.due);
            let ask = async move {
                sleep_until(due).await;
                let mut client = match client {
                    Some(client) => client,
                    None => Client::connect(&receiver).await.ok()?,
                };
                let request = proto::TiesRequest { call_id, clock_us: clock::now().as_micros() as u64 };
                let reply = client.0.get_ties(request).await.ok()?;
                Some((client, reply.into_inner()))
            };
            Box::pin(async { timeout(PATIENCE, ask).await.ok()? })
        });
        let (client, reply) = fetch.await.unzip();
        (self.client, self.fetch, self.due) = (client, None, Instant::now() + clock::INTERVAL / 2);
        reply.unwrap_or_default().ties
    }
}
