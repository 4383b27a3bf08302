//! A call that waits at each source until that becomes the writer. A former writer that is frozen or cut off says
//! nothing, and would take seconds to be missed.

use std::time::Duration;

use tokio::{sync::mpsc, task::JoinSet, time::sleep};

use crate::{Client, Endpoint, Error, proto};

/// No standby takes over sooner, so a program that is done by then is spared the connections.
const FIRST_WAIT: Duration = Duration::from_millis(100);
/// A source that has just started waits for twice as long before it takes over by itself.
const RETRY: Duration = Duration::from_millis(500);
/// For a node that refuses the call, as one of another stream does.
const RETRY_REFUSED: Duration = Duration::from_secs(30);

/// So many takeovers can wait for an idle publisher to look.
const NEWS: usize = 64;

/// A source's place in the publisher's list, and the term that it has begun.
type News = (usize, proto::Term);

#[derive(Default)]
pub(super) struct Lookout {
    calls: Option<(JoinSet<()>, mpsc::Receiver<News>)>,
    /// The ticket that they show.
    ticket: Option<proto::Ticket>,
    /// The source at which the publisher last opened a call, and its deployment.
    home: Option<(usize, String)>,
    /// The latest epoch that it has heard of.
    epoch: u64,
    /// The source that writes in that one, until the publisher goes there.
    writer: Option<usize>,
}

impl Lookout {
    /// Starts the calls, unless it has with this ticket. That keeps a program which this one has replaced from
    /// returning at another source.
    pub fn post(
        &mut self,
        sources: &[Endpoint],
        publisher: &proto::Publisher,
        ticket: Option<proto::Ticket>,
    ) {
        if (self.calls.is_none() || self.ticket != ticket)
            && sources.len() > 1
            && !publisher.stream.is_empty()
        {
            let ((tell, news), proto::Publisher { stream, id }) = (mpsc::channel(NEWS), publisher.clone());
            let request = proto::AwaitWriterRequest { stream, after: 0, id, ticket };
            let call = |(place, source): (_, &Endpoint)| {
                wait_at(place, source.clone(), request.clone(), tell.clone())
            };
            self.ticket = ticket;
            self.calls = Some((sources.iter().enumerate().map(call).collect(), news));
        }
    }

    /// The publisher has opened a call in this term.
    pub fn opened(&mut self, place: usize, term: Option<proto::Term>) {
        let Some(proto::Term { deployment, epoch }) = term else { return self.writer = None };
        if epoch >= self.epoch || self.writer.is_none() {
            (self.epoch, self.writer) = (epoch, None);
        }
        self.home = Some((place, deployment));
    }

    /// Resolves once a later writer is known, unless that is where a call is `opening`. This is cancel safe.
    pub async fn later_writer(&mut self, opening: Option<usize>) -> Error {
        while self.writer.is_none() || self.writer == opening {
            let Some((_, news)) = &mut self.calls else { return std::future::pending().await };
            let Some(news) = news.recv().await else { return std::future::pending().await };
            self.hear(news);
        }
        moved()
    }

    /// The same, from the news that has come already.
    pub fn writer_has_moved(&mut self) -> Option<Error> {
        while let Some(news) = self.calls.as_mut().and_then(|(_, news)| news.try_recv().ok()) {
            self.hear(news);
        }
        self.writer.map(|_| moved())
    }

    fn hear(&mut self, (place, term): News) {
        // If its own source writes anew, a program may have replaced it at a writer in between. It meets that one by
        // taking the sources in turn.
        let is_elsewhere =
            |(home, deployment): &(usize, String)| *home != place && *deployment == term.deployment;
        if term.epoch > self.epoch && self.home.as_ref().is_none_or(is_elsewhere) {
            (self.epoch, self.writer) = (term.epoch, Some(place));
        }
    }

    pub fn knows_writer(&self) -> bool {
        self.writer.is_some()
    }

    /// The source to try next, if a later writer is known.
    pub fn take_writer(&mut self) -> Option<usize> {
        self.writer.take()
    }
}

fn moved() -> Error {
    Error::Unavailable("the stream has a new writer".into())
}

async fn wait_at(
    place: usize,
    source: Endpoint,
    mut request: proto::AwaitWriterRequest,
    tell: mpsc::Sender<News>,
) {
    sleep(FIRST_WAIT).await;
    loop {
        let mut follow = async || -> Result<std::convert::Infallible, Error> {
            let mut client = Client::connect(&source).await?;
            loop {
                let term = client.0.await_writer(request.clone()).await?.into_inner();
                request.after = term.epoch;
                let _ = tell.send((place, term)).await;
            }
        };
        let Err(error) = follow().await;
        sleep(if matches!(error, Error::Unavailable(_)) { RETRY } else { RETRY_REFUSED }).await;
    }
}
