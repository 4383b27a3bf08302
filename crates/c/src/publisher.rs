//! Publishing, and waiting for receivers.

use std::{
    collections::VecDeque,
    ffi::{c_char, c_void},
};

use rankcast_client::{Publisher, Receipt, Wait, clock};
use tokio::{runtime::Runtime, time::timeout};

use crate::{
    arguments::{RankcastNode, copy, endpoints, given, text},
    millis, runtime,
    status::{Failure, RankcastStatus, attempt, c_string, free_after, refused},
};

/// The outcomes that may wait for `rankcast_outcome`: half a minute of a full stream's.
const MOST_OUTCOMES: usize = 65_536;

/// Sends batches in order, each at most once.
pub struct RankcastPublisher {
    publisher: Publisher,
    /// For the batches of `rankcast_send` whose outcomes have not been taken, the oldest first.
    sent: VecDeque<Receipt>,
    runtime: Runtime,
}

impl RankcastPublisher {
    /// Queues a batch, and waits while the window is full.
    ///
    /// # Safety
    /// The pointers keep the header's contract.
    unsafe fn send(
        &mut self,
        (data, size): (*const c_void, usize),
        to: *const c_char,
        valid_for_ms: u32,
    ) -> Result<Receipt, Failure> {
        // SAFETY: the caller's promise.
        let (payload, to) = unsafe { (copy(data, size)?, text(to)?) };
        let to = to.map(|to| to.split(',').map(String::from).collect());
        let valid_for = (valid_for_ms > 0).then(|| millis(valid_for_ms));
        Ok(self.runtime.block_on(self.publisher.send_made_to(to, payload, valid_for, clock::now()))?)
    }
}

/// Opens a publisher on a stream's `count` sources, under a lasting `id`, or with NULL one of its own. Opening, and each batch,
/// gives up after `give_up_ms` with no source that serves.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rankcast_publisher_open(
    sources: *const RankcastNode,
    count: usize,
    id: *const c_char,
    give_up_ms: u32,
    opened: *mut *mut RankcastPublisher,
) -> RankcastStatus {
    attempt(|| {
        // SAFETY: the header's contract.
        let (sources, id, opened) =
            unsafe { (endpoints(sources, count)?, text(id)?, given("opened", opened.as_mut())?) };
        let builder = match id {
            Some(id) => Publisher::builder(id, sources),
            None => Publisher::temporary(sources),
        };
        let runtime = runtime()?;
        let publisher = runtime.block_on(builder.give_up_after(millis(give_up_ms)).open())?;
        *opened = Box::into_raw(Box::new(RankcastPublisher { publisher, sent: VecDeque::new(), runtime }));
        Ok(())
    })
}

/// Sends a batch, and returns once it is committed. `to` has receivers and groups with commas between, or is NULL for all.
/// With a `valid_for_ms` of 0 it is never stale. `seq` gets its number, or 0 if the source has forgotten that.
/// After a batch has failed on its way, open a new publisher.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rankcast_publish(
    publisher: Option<&mut RankcastPublisher>,
    data: *const c_void,
    size: usize,
    to: *const c_char,
    valid_for_ms: u32,
    seq: Option<&mut u64>,
) -> RankcastStatus {
    attempt(|| {
        let publisher = given("publisher", publisher)?;
        // SAFETY: the header's contract.
        let receipt = unsafe { publisher.send((data, size), to, valid_for_ms) }?;
        let committed = publisher.runtime.block_on(receipt)?;
        seq.into_iter().for_each(|seq| *seq = committed.seq.unwrap_or(0));
        Ok(())
    })
}

/// Like `rankcast_publish`, but it returns once the batch is queued, so many can be on their way. If it succeeds, take the
/// batch's outcome with `rankcast_outcome`. It is refused while 65,536 outcomes have not been taken.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rankcast_send(
    publisher: Option<&mut RankcastPublisher>,
    data: *const c_void,
    size: usize,
    to: *const c_char,
    valid_for_ms: u32,
) -> RankcastStatus {
    attempt(|| {
        let publisher = given("publisher", publisher)?;
        if publisher.sent.len() >= MOST_OUTCOMES {
            return Err(refused(format!("{MOST_OUTCOMES} outcomes wait; take them with `rankcast_outcome`")));
        }
        // SAFETY: the header's contract.
        let receipt = unsafe { publisher.send((data, size), to, valid_for_ms) }?;
        publisher.sent.push_back(receipt);
        Ok(())
    })
}

/// Takes the next outcome of the batches of `rankcast_send`, in their order. It ends as `rankcast_publish` would have for that
/// batch, or with a timeout, which takes nothing. It is refused if every outcome has been taken.
#[unsafe(no_mangle)]
pub extern "C" fn rankcast_outcome(
    publisher: Option<&mut RankcastPublisher>,
    timeout_ms: u32,
    seq: Option<&mut u64>,
) -> RankcastStatus {
    attempt(|| {
        let RankcastPublisher { sent, runtime, .. } = given("publisher", publisher)?;
        let oldest = sent.front_mut().ok_or_else(|| refused("every outcome has been taken"))?;
        let outcome = runtime.block_on(async { timeout(millis(timeout_ms), oldest).await });
        let outcome = outcome.map_err(|_| Failure(RankcastStatus::Timeout, "no outcome has come".into()))?;
        sent.pop_front();
        let committed = outcome?;
        seq.into_iter().for_each(|seq| *seq = committed.seq.unwrap_or(0));
        Ok(())
    })
}

/// Waits until the receivers and groups in `who`, or with NULL all of its addressees, have a batch. Unless `taken_by` is
/// NULL, that consumer must have taken and acknowledged it there.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rankcast_wait(
    publisher: Option<&RankcastPublisher>,
    seq: u64,
    who: *const c_char,
    taken_by: *const c_char,
    timeout_ms: u32,
) -> RankcastStatus {
    attempt(|| {
        let RankcastPublisher { publisher, runtime, .. } = given("publisher", publisher)?;
        // SAFETY: the header's contract.
        let (who, taken_by) = unsafe { (text(who)?, text(taken_by)?) };
        let wait = taken_by.into_iter().fold(wait(who, timeout_ms), Wait::taken_by);
        Ok(runtime.block_on(publisher.confirmer().wait(seq, &wait))?)
    })
}

/// Waits for a reply to a batch from each of `who`. Then, after a timeout too, it calls `each` for those that came.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rankcast_replies(
    publisher: Option<&RankcastPublisher>,
    seq: u64,
    who: *const c_char,
    timeout_ms: u32,
    each: Option<
        extern "C" fn(context: *mut c_void, receiver: *const c_char, data: *const c_void, size: usize),
    >,
    context: *mut c_void,
) -> RankcastStatus {
    // SAFETY: the header's contract.
    unsafe { rankcast_replies_of(publisher, seq, who, std::ptr::null(), timeout_ms, each, context) }
}

/// Like `rankcast_replies`, but unless `consumer` is NULL, only its reply counts, once it has acknowledged the batch.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rankcast_replies_of(
    publisher: Option<&RankcastPublisher>,
    seq: u64,
    who: *const c_char,
    consumer: *const c_char,
    timeout_ms: u32,
    each: Option<
        extern "C" fn(context: *mut c_void, receiver: *const c_char, data: *const c_void, size: usize),
    >,
    context: *mut c_void,
) -> RankcastStatus {
    attempt(|| {
        let (RankcastPublisher { publisher, runtime, .. }, each) =
            (given("publisher", publisher)?, given("each", each)?);
        // SAFETY: the header's contract.
        let (who, consumer) = unsafe { (text(who)?, text(consumer)?) };
        let (wait, mut replies) =
            (consumer.into_iter().fold(wait(who, timeout_ms), Wait::taken_by), Vec::new());
        let ended =
            runtime.block_on(publisher.confirmer().each_reply(seq, &wait, |reply| replies.push(reply)));
        for reply in replies {
            each(
                context,
                c_string(&reply.receiver).as_ptr(),
                reply.payload.as_ptr().cast(),
                reply.payload.len(),
            );
        }
        Ok(ended?)
    })
}

/// Frees a publisher, once each of its batches is committed or has failed.
#[unsafe(no_mangle)]
pub extern "C" fn rankcast_publisher_close(publisher: Option<Box<RankcastPublisher>>) {
    free_after(publisher, |RankcastPublisher { publisher, sent, runtime }| {
        sent.into_iter().for_each(|receipt| _ = runtime.block_on(receipt));
        drop(publisher);
    });
}

fn wait(who: Option<&str>, timeout_ms: u32) -> Wait {
    who.map_or_else(Wait::all, |who| Wait::of(who.split(','))).timeout(millis(timeout_ms))
}
