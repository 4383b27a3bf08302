//! A receiver's named consumers: where each resumes, and who holds it.
//!
//! Every call works on memory alone, and a thread saves behind it, so no disk holds up a client. What the disk holds is
//! therefore never ahead of what was acknowledged: a crash or an old copy costs repeats.

mod file;
mod saver;
mod table;

use std::{sync::Arc, task::Context};

use rankcast_wire::Seq;
use tokio::sync::oneshot;

pub(crate) use self::saver::{Store, load};
pub use self::{
    file::decode as decode_file,
    table::{Consumer, Holder, Position, Refusal},
};
use crate::shared::Shared;

/// The consumers of a running node. No method waits for the disk, except [`sync`](Self::sync).
#[derive(Clone)]
pub struct Consumers(Arc<Shared>);

impl Consumers {
    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        Self(shared)
    }

    /// Claims the holder's name, moves its positions, and returns the consumer.
    pub fn acknowledge(&self, holder: &Holder, positions: Vec<Position>) -> Result<Consumer, Refusal> {
        saver::change(&self.0, |table| table.acknowledge(holder, positions))
    }

    /// Claims the holder's name for a subscription, and takes the positions that it has `brought` for acknowledged.
    pub fn hold(&self, holder: &Holder, brought: Vec<Position>) -> Result<(Hold, Consumer), Refusal> {
        let (call, (end, ended)) = (self.0.ticket(), oneshot::channel());
        let consumer = saver::change(&self.0, |table| table.open(holder, brought, call, end))?;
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

    /// Forgets a consumer that no subscription holds.
    pub fn delete(&self, name: &str) -> Result<(), Refusal> {
        saver::change(&self.0, |table| table.delete(name))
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

    /// Notes that the subscription has sent all below `next`, or with `None`, has left the stream.
    pub fn sent(&self, stream: &str, next: Option<Seq>) {
        saver::change(&self.shared, |table| table.sent(&self.name, self.call, stream, next));
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        saver::change(&self.shared, |table| table.close(&self.name, self.call));
    }
}
