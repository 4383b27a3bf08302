//! Whom `rankcast publish` addresses, and what it waits for once a batch is committed.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use anyhow::{Result, anyhow, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use futures_util::StreamExt;
use rankcast_client::{Client, Confirmer, Endpoint, Error, Outcome, Publisher, Reply, Unconfirmed, Wait};
use rankcast_topology::Directory;
use serde_json::json;
use tokio::{
    sync::mpsc::UnboundedSender,
    time::{Instant, sleep},
};

/// Three quarters of the calls that a connection allows.
const AT_A_TIME: usize = 48;
/// How soon the next source is asked, after one that cannot say.
const RETRY: Duration = Duration::from_millis(50);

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
    /// Wait instead until this consumer has taken and acknowledged each batch at each of them. With --replies, only its
    /// replies count [default WHO: all]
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
        let named = Vec::from_iter(args.wait.iter().filter(|name| !Directory::is_all(name)));
        if !(args.to.is_empty() || named.is_empty()) {
            let addressees =
                BTreeSet::from_iter(confirmer.check(&Wait::of(&args.to).timeout(timeout)).await?);
            let awaited = confirmer.check(&Wait::of(named).timeout(timeout)).await?;
            if let Some(other) = awaited.iter().find(|&receiver| !addressees.contains(receiver)) {
                return Err(Error::Refused(format!(
                    "the job is not addressed to {other}, whom --wait names"
                )));
            }
        }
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

/// What an earlier run of a job committed. A resumed job waits for those batches too.
#[derive(Default)]
pub struct Earlier {
    /// The numbers of the latest, in order.
    pub seqs: VecDeque<u64>,
    /// How many came before those. Their numbers are forgotten.
    pub forgotten: u64,
}

impl Earlier {
    /// Asks whichever source can say, before the publisher has sent anything.
    pub async fn find(
        sources: &[Endpoint],
        stream: &str,
        publisher: &Publisher,
        timeout: Duration,
    ) -> Result<Self> {
        let mut earlier = Self { seqs: VecDeque::new(), forgotten: publisher.last_request() };
        let due = Instant::now().checked_add(timeout);
        for source in sources.iter().cycle() {
            match earlier.ask(source, stream, publisher.id()).await {
                Ok(()) => break,
                Err(error) if due.is_some_and(|due| Instant::now() >= due) => return Err(error),
                Err(_) => sleep(RETRY).await,
            }
        }
        Ok(earlier)
    }

    /// Goes back from the latest, as the oldest are forgotten first.
    async fn ask(&mut self, source: &Endpoint, stream: &str, id: &str) -> Result<()> {
        let client = &Client::connect(source).await?;
        let ask = |request| async move { client.clone().outcome(stream, id, request).await };
        let mut outcomes =
            futures_util::stream::iter((1..=self.forgotten).rev()).map(ask).buffered(AT_A_TIME);
        while let Some(outcome) = outcomes.next().await {
            match outcome? {
                Outcome::Committed(Some(seq)) => self.seqs.push_front(seq),
                Outcome::Committed(None) => break,
                Outcome::NotSent { reason, .. } | Outcome::Unknown { reason } => return Err(anyhow!(reason)),
            }
            self.forgotten -= 1;
        }
        Ok(())
    }

    /// Fails if there are any that nobody can be asked about.
    pub fn check_known(&self) -> Result<()> {
        ensure!(
            self.forgotten == 0,
            "it is unknown who has the first {} batches of the earlier run, as their numbers are forgotten",
            self.forgotten
        );
        Ok(())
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
