//! One source's `Wait` call, which all of a confirmer's waits share.

use std::{collections::HashMap, sync::OnceLock};

use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio_stream::wrappers::UnboundedReceiverStream;

use crate::{Client, Endpoint, Error, proto};

/// Where an answer goes, with the place of its source in the list.
pub(super) type Answers = UnboundedSender<(usize, Result<proto::WaitReply, Failure>)>;
/// Why a source gave no answer, and the version of its topology, or 0 if it has not said.
pub(super) type Failure = (Error, u64);
type Question = (proto::WaitRequest, Answers);

/// It connects at its first question, and again at the first after a failure.
#[derive(Debug)]
pub(super) struct Line {
    source: (usize, Endpoint),
    questions: OnceLock<UnboundedSender<Question>>,
}

impl Line {
    pub fn new(source: (usize, Endpoint)) -> Self {
        Self { source, questions: OnceLock::new() }
    }

    pub fn ask(&self, request: proto::WaitRequest, answers: Answers) {
        let questions = self.questions.get_or_init(|| {
            let (questions, asked) = unbounded_channel();
            tokio::spawn(run(self.source.clone(), asked));
            questions
        });
        _ = questions.send((request, answers));
    }
}

async fn run(source: (usize, Endpoint), mut asked: UnboundedReceiver<Question>) {
    while let Some(first) = asked.recv().await {
        let mut open = HashMap::new();
        if let Err(error) = call(&source, first, &mut asked, &mut open).await {
            let unsent = std::iter::from_fn(|| asked.try_recv().ok()).map(|(_, answers)| answers);
            open.into_values()
                .chain(unsent)
                .for_each(|answers| _ = answers.send((source.0, Err((error.clone(), 0)))));
        }
    }
}

/// Runs until the call fails or the confirmer is dropped.
async fn call(
    (place, source): &(usize, Endpoint),
    first: Question,
    asked: &mut UnboundedReceiver<Question>,
    open: &mut HashMap<u64, Answers>,
) -> Result<(), Error> {
    let ((requests, outgoing), mut id) = (unbounded_channel(), 0);
    let mut send = |(request, answers): Question, open: &mut HashMap<_, _>| {
        id += 1;
        open.insert(id, answers);
        _ = requests.send(proto::WaitRequest { id, ..request });
    };
    send(first, open);
    let mut client = Client::connect(source).await?;
    let mut replies = client.0.wait(UnboundedReceiverStream::new(outgoing)).await?.into_inner();
    loop {
        tokio::select! {
            question = asked.recv() => match question {
                Some(question) => send(question, open),
                None => return Ok(()),
            },
            reply = replies.message() => {
                let reply = reply?.ok_or_else(|| Error::Unavailable(format!("{source} ended the call")))?;
                if let Some(answers) = open.remove(&reply.id) {
                    _ = answers.send((*place, read(reply)));
                }
            }
        }
    }
}

fn read(mut reply: proto::WaitReply) -> Result<proto::WaitReply, Failure> {
    match reply.failure.take() {
        Some(failure) if failure.retry => Err((Error::Unavailable(failure.reason), failure.topology_version)),
        Some(failure) => Err((Error::Refused(failure.reason), failure.topology_version)),
        None => Ok(reply),
    }
}
