//! A receiver's named consumers: where each resumes, and who holds it.
//!
//! Every call works on memory alone, and a thread saves behind it, so no disk holds up a client. What the disk holds is
//! therefore never ahead of what was acknowledged: a crash or an old copy costs repeats.

mod answers;
mod birth;
mod exposure;
mod file;
mod handed;
mod host;
mod owed;
mod saver;
mod shelf;
mod table;

use std::{collections::HashMap, sync::Arc, task::Context};

use rankcast_protocol::{Input, Output};
use rankcast_topology::{Mesh, StreamId};
use rankcast_wire::{
    Lane, Seq,
    api::{Request, Waiting},
    receipt::Reply,
    taken::{Reading, Taken},
};
use tokio::sync::oneshot;

pub(crate) use self::saver::{Store, load};
pub use self::{
    birth::Birth,
    file::decode as decode_file,
    handed::{Sent, SentEvent},
    table::{Consumer, Holder, Position, Rank, Refusal, key},
};
use crate::{
    mailbox::{Class, Mail},
    shared::{Shared, lock},
};

/// What a stream's lane must be told of the consumers when it starts.
pub(crate) fn briefing(shared: &Shared, mesh: &Mesh, lane: Lane) -> impl Iterator<Item = Input> + use<> {
    let stream = if let Lane::Stream(id) = lane { Some(mesh.stream_name(id).to_lowercase()) } else { None };
    let taken = shared.consumers.read(|table| {
        let tell = |Consumer { name: consumer, .. }| {
            let stream = stream.as_ref()?;
            let (taken, from) = (table.receipts(&consumer, stream), table.waiting(&consumer, stream));
            let waiting = from.is_some().then(|| Request::Waiting { consumer: consumer.clone(), from });
            Some([taken.is_some().then_some(Request::Taken { consumer, taken }), waiting])
        };
        Vec::from_iter(table.list().into_iter().filter_map(tell).flatten().flatten())
    });
    let answers = match (lane, shared.consumers.answers.get()) {
        (Lane::Stream(id), Some(answers)) => answers.briefing(id),
        _ => Vec::new(),
    };
    taken.into_iter().chain(answers).map(Input::Request)
}

/// Tells a lane what a consumer has taken. One that is too busy hears at the next acknowledgement, which clients repeat.
fn tell_lane(shared: &Shared, consumer: &str, stream: &str) {
    let Some(lane) = lock(&shared.view).mesh.stream_named(stream).map(Lane::Stream) else { return };
    // Under the table's lock, so that no statement overtakes a later one.
    shared.consumers.read(|table| {
        let taken = table.receipts(consumer, stream);
        let bytes = size_of::<Mail>() + taken.as_ref().map_or(0, Taken::size) * size_of::<Reading>();
        let taken = Input::Request(Request::Taken { consumer: consumer.to_lowercase(), taken });
        shared.mailbox(lane).offer(Mail::Input(lane, taken), Class::Notes, bytes);
    });
}

/// Works on the table, and then tells the lanes of any change in what waits for a consumer.
fn change_and_settle<T>(
    shared: &Arc<Shared>,
    consumer: &str,
    work: impl FnOnce(&mut table::Table) -> T,
) -> T {
    let mesh = lock(&shared.view).mesh.clone();
    saver::change(shared, |table| {
        let result = work(table);
        for (stream, from) in table.settle(consumer) {
            tell_waiting(shared, &mesh, consumer, &stream, from);
        }
        result
    })
}

/// Call it under the table's lock, so that no word overtakes a later one.
fn tell_waiting(shared: &Shared, mesh: &Mesh, consumer: &str, stream: &str, from: Option<Waiting>) {
    let Some(lane) = mesh.stream_named(stream).map(Lane::Stream) else { return };
    let request = Request::Waiting { consumer: consumer.to_lowercase(), from };
    shared.mailbox(lane).post(Mail::Input(lane, Input::Request(request)));
}

/// Keeps a lane's records of the batches that it has had, for the next start.
pub(crate) fn keep_records(shared: &Shared, out: &mut Output) {
    if let (Some(answers), Lane::Stream(stream)) = (shared.consumers.answers.get(), out.io.lane) {
        out.times.take().into_iter().for_each(|record| answers.keep_times(stream, &record));
        out.received.take().into_iter().for_each(|record| answers.keep_received(stream, record));
        if let Some(end) = out.end_at_start.take() {
            let name = lock(&shared.view).mesh.stream_name(stream).to_lowercase();
            shared.consumers.note_end_at_start(name, end);
        }
    }
}

/// The consumers of a running node. No method waits for the disk, except [`sync`](Self::sync).
#[derive(Clone)]
pub struct Consumers(Arc<Shared>);

impl Consumers {
    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        Self(shared)
    }

    /// Claims the holder's name, moves its positions, and returns the consumer. Each position comes with what the
    /// application has read at this receiver, and no save parts them. A run that has ended says how far it `reached`.
    pub fn acknowledge(
        &self,
        holder: &Holder,
        moves: Vec<(Position, Vec<Reading>)>,
        reached: Option<HashMap<String, Seq>>,
    ) -> Result<Consumer, Refusal> {
        let consumer = change_and_settle(&self.0, &holder.name, |table| {
            let mut consumer = table.acknowledge(holder, moves.iter().map(|(it, _)| it.clone()).collect())?;
            for (Position { stream, next, .. }, readings) in moves {
                table.handed_to_holder(&holder.name, &stream).into_iter().for_each(|it| it.acknowledge(next));
                consumer.taken.extend(
                    table.take(&holder.name, &stream, readings).map(|it| (stream.to_lowercase(), it)),
                );
            }
            reached.into_iter().for_each(|reached| table.end(&consumer.name, reached));
            Ok(consumer)
        })?;
        consumer.taken.keys().for_each(|stream| tell_lane(&self.0, &consumer.name, stream));
        Ok(consumer)
    }

    /// Checks that the holder may answer a batch, by the rules for acknowledging it.
    pub fn may_reply(&self, holder: &Holder, stream: &str, seq: Seq) -> Result<(), Refusal> {
        change_and_settle(&self.0, &holder.name, |table| table.may_reply(holder, stream, seq))
    }

    /// For how long the node has known all that it sent to this consumer.
    pub fn age(&self, consumer: &Consumer) -> std::time::Duration {
        let since = self.0.consumers.started.get().copied().map(|started| started.max(consumer.known_from));
        since.map(|since| crate::now().since(since)).unwrap_or_default()
    }

    /// By stream: from which number on it knows all that it sent to this consumer.
    pub fn known_numbers(&self, consumer: &Consumer) -> HashMap<String, Seq> {
        self.0.consumers.read(|table| table.known_numbers(consumer)).into_iter().collect()
    }

    /// Keeps a reply that a lane holds, for the next start. It waits a little for the write, and not for the disk.
    pub async fn keep_reply(&self, stream: StreamId, reply: Reply) {
        let Some(answers) = self.0.consumers.answers.get() else { return };
        let failure = answers.keep_reply(stream, reply).await.err();
        if let Some(cause) = failure {
            let failure = format!(
                "the receiver cannot save its consumers' replies: {cause}. A restart would lose them"
            );
            self.0.alarm("consumers_unsaved", "replies", failure, |_| false);
        }
    }

    /// Whether what the consumer has lately been sent shows that a batch is no piece of a file.
    pub fn is_plain(&self, name: &str, stream: &str, seq: Seq) -> bool {
        self.0.consumers.read(|table| table.is_plain(name, stream, seq))
    }

    /// Claims the holder's name for a subscription, and takes the positions that it has `brought` for acknowledged.
    pub fn hold(&self, holder: &Holder, brought: Vec<Position>) -> Result<(Hold, Consumer), Refusal> {
        let (call, (end, ended)) = (self.0.ticket(), oneshot::channel());
        let consumer =
            change_and_settle(&self.0, &holder.name, |table| table.open(holder, brought, call, end))?;
        Ok((Hold { shared: self.0.clone(), name: holder.name.clone(), call, ended }, consumer))
    }

    /// The consumer of this name.
    pub fn get(&self, name: &str) -> Result<Consumer, Refusal> {
        self.0.consumers.read(|table| table.get(name))
    }

    /// Every consumer, by name.
    pub fn list(&self) -> Vec<Consumer> {
        self.0.consumers.read(table::Table::list)
    }

    /// Forgets a consumer that no program holds.
    pub fn delete(&self, name: &str) -> Result<(), Refusal> {
        let mesh = lock(&self.0.view).mesh.clone();
        let taken = saver::change(&self.0, |table| {
            let Consumer { taken, positions, .. } = table.get(name)?;
            table.delete(name)?;
            positions.iter().for_each(|it| tell_waiting(&self.0, &mesh, name, &it.stream, None));
            Ok(taken)
        })?;
        taken.keys().for_each(|stream| tell_lane(&self.0, name, stream));
        Ok(())
    }

    /// Waits until all changes so far are on the disk, or a save fails.
    pub async fn sync(&self) -> Result<(), String> {
        self.0.consumers.sync().await
    }
}

/// One subscription's hold on a name. Dropping it lets go.
pub struct Hold {
    shared: Arc<Shared>,
    name: String,
    call: u64,
    /// Its sender is dropped when the name gets another holder.
    ended: oneshot::Receiver<()>,
}

impl Hold {
    /// Fails once the name has another holder, and wakes the task then.
    pub fn check(&mut self, context: &mut Context<'_>) -> Result<(), Refusal> {
        let is_held =
            !self.ended.is_terminated() && std::pin::pin!(&mut self.ended).poll(context).is_pending();
        if is_held { Ok(()) } else { Err(Refusal::Replaced(self.name.clone())) }
    }

    /// Notes where a stream has begun. If the consumer has no position there, it begins there from now on.
    pub fn begin(&self, position: Position) -> Result<(), Refusal> {
        saver::change(&self.shared, |table| table.begin(&self.name, self.call, position))
    }

    /// Notes where the subscription starts in a stream.
    pub fn rewind(&self, stream: &str, next: Seq) {
        saver::change(&self.shared, |table| {
            table.handed(&self.name, self.call, stream).map(|it| it.rewind(self.call, next, crate::now()))
        });
    }

    /// Notes what the subscription has sent, or with `None`, that it has left the stream.
    pub fn sent(&self, stream: &str, sent: Option<Sent>) {
        change_and_settle(&self.shared, &self.name, |table| {
            sent.iter().for_each(|sent| table.owe(&self.name, self.call, stream, sent));
            table.sent(&self.name, self.call, stream, sent.as_ref().map(|sent| sent.next));
            table.handed(&self.name, self.call, stream).map(|handed| match sent {
                Some(sent) => handed.add(self.call, sent),
                None => handed.close(self.call),
            })
        });
    }

    /// For a client that does not say what it took: notes that its call is alive, and perhaps that the application has
    /// had all below `read`.
    pub fn hear(&self, stream: &str, read: Option<Seq>) {
        let taken = saver::change(&self.shared, |table| {
            table.handed_to_holder(&self.name, stream)?.hear(self.call, read, crate::now());
            table.take(&self.name, stream, Vec::new())
        });
        if taken.is_some() {
            tell_lane(&self.shared, &self.name, stream);
        }
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        change_and_settle(&self.shared, &self.name, |table| table.close(&self.name, self.call));
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, net::UdpSocket, time::Duration};

    use rankcast_topology::Sample;
    use rankcast_wire::REMIND;

    use super::*;
    use crate::{Config, Folder, Hooks, clock, folder::CONSUMERS};

    #[tokio::test]
    async fn a_reply_that_could_not_be_saved_raises_no_second_alarm_once_the_disk_is_mended() {
        let mut sample = Sample::new().stream("s", &["r"]).receiver("x", &["r"]);
        let bind = || UdpSocket::bind("127.0.0.1:0").unwrap();
        let mut sockets = Vec::from_iter(sample.draft.nodes.iter().map(|_| bind()));
        for (node, socket) in sample.draft.nodes.iter_mut().zip(&sockets) {
            node.address = Some(socket.local_addr().unwrap());
        }
        let (scratch, mesh, stream) = (tempfile::tempdir().unwrap(), sample.mesh(), StreamId(0));
        let folder = Folder::create(&scratch, &Config::new("x"), &Sample::key("x"), &mesh).unwrap();
        sockets.pop();
        let node = crate::start(folder, Hooks::default()).unwrap();
        let consumers = node.handle().consumers();
        let obstacle = scratch.path().join(format!("{CONSUMERS}.replies-0"));
        fs::create_dir(&obstacle).unwrap();
        let alarmed = async {
            while !consumers.0.events.alarms().contains_key("consumers_unsaved") {
                consumers
                    .keep_reply(stream, Reply { seq: 1, consumer: "c".into(), payload: "done".into() })
                    .await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), alarmed).await.unwrap();
        fs::remove_dir(obstacle).unwrap();
        let due = consumers.0.alarms.lock().unwrap().due(&consumers.0, clock::now() + REMIND);
        assert!(!format!("{due:?}").contains("consumers_unsaved"));
    }
}
