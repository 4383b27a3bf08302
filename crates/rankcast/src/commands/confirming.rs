//! Whom `rankcast publish` addresses, and what it waits for once a batch is committed.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Result, anyhow};
use base64::prelude::{BASE64_STANDARD, Engine};
use rankcast_client::{Confirmer, Error, Publisher, Reply, Unconfirmed, Wait};
use serde_json::json;
use tokio::sync::mpsc::UnboundedSender;

#[derive(clap::Args)]
pub struct WaitArgs {
    /// Address each batch to these receivers and groups, with commas between. Subscribers at others pass it over
    #[arg(long, value_name = "WHO", value_delimiter = ',')]
    pub to: Vec<String>,
    /// Succeed only once these receivers have each batch: all, or receivers and groups with commas between. With --to, all
    /// means the addressees
    // On, the exit status says whether a command has arrived. Off by default, as one receiver that is away would fail
    // every job. Turn it on for commands. See journal/receipts.md.
    #[arg(long, value_name = "WHO", value_delimiter = ',')]
    wait: Vec<String>,
    /// Wait instead until this consumer has acknowledged each batch at each of them [default WHO: all]
    #[arg(long, value_name = "CONSUMER")]
    taken_by: Option<String>,
    /// Wait for each one's reply, and print only those, as lines of JSON [default WHO: all]
    // Off by default, as it needs a consumer that replies at each of them. See journal/replies.md.
    #[arg(long)]
    pub replies: bool,
}

/// A job's waiting.
pub struct Confirming {
    confirmer: Confirmer,
    wait: Wait,
    replies: bool,
}

impl Confirming {
    /// Checks the names before anything is sent. A job that waits for nobody has no use for it.
    pub async fn open(
        args: &WaitArgs,
        timeout: Duration,
        publisher: &Publisher,
    ) -> Result<Option<Self>, Error> {
        if args.wait.is_empty() && args.taken_by.is_none() && !args.replies {
            return Ok(None);
        }
        let wait = if args.wait.is_empty() { Wait::all() } else { Wait::of(&args.wait) };
        let (confirmer, wait) =
            (publisher.confirmer().clone(), args.taken_by.iter().fold(wait, Wait::taken_by).timeout(timeout));
        confirmer.check(&wait).await?;
        Ok(Some(Self { confirmer, wait, replies: args.replies }))
    }

    /// Waits for one batch, and sends a line for each reply.
    pub async fn wait(&self, seq: Option<u64>, lines: &UnboundedSender<String>) -> Result<u64, Unconfirmed> {
        let seq = rankcast_client::Committed { seq }.number()?;
        if self.replies {
            self.confirmer.each_reply(seq, &self.wait, |reply| _ = lines.send(to_json(seq, &reply))).await?;
        } else {
            self.confirmer.wait(seq, &self.wait).await?;
        }
        Ok(seq)
    }
}

fn to_json(seq: u64, Reply { receiver, consumer, payload }: &Reply) -> String {
    let (text, payload) = (str::from_utf8(payload).ok(), BASE64_STANDARD.encode(payload));
    json!({"seq": seq, "receiver": receiver, "consumer": consumer, "payload": payload, "text": text})
        .to_string()
}

/// The waits of a job that failed.
#[derive(Default)]
pub struct Shortfall {
    first: Option<Unconfirmed>,
    later: u64,
    /// Who lacks any of the later batches.
    lacking: BTreeSet<String>,
}

impl Shortfall {
    pub fn add(&mut self, failure: Unconfirmed) {
        if self.first.is_none() {
            return self.first = Some(failure);
        }
        self.later += 1;
        if let Unconfirmed::Lacking { receivers, .. } | Unconfirmed::Unanswered { receivers, .. } = failure {
            self.lacking.extend(receivers);
        }
    }

    pub fn into_result(self) -> Result<()> {
        let Self { first: Some(first), later, lacking } = self else { return Ok(()) };
        Err(match (later, Vec::from_iter(lacking).join(", ")) {
            (0, _) => anyhow!("{first}"),
            (_, lacking) if lacking.is_empty() => {
                anyhow!("{first}; {later} later batches are not confirmed either")
            }
            (_, lacking) => anyhow!("{first}; nor are {later} later batches, by some of {lacking}"),
        })
    }
}
