//! A call's replies are polled only while its ring or HTTP/2 window has room. Its requests are taken meanwhile too, as
//! receipts wait for what they say.

use std::{
    sync::{Arc, Mutex, PoisonError},
    task::{Context, Poll, Waker},
    time::Duration,
};

use futures_util::{Stream, stream};

/// Half of the time between an idle client's requests.
const PAUSE: Duration = Duration::from_millis(250);

/// The replies of a call. While the last one is held up, a task runs `take_requests` now and then.
pub fn replies<C: Send + 'static, R>(
    call: C,
    poll_reply: fn(&mut C, &mut Context<'_>) -> Poll<R>,
    take_requests: fn(&mut C, &mut Context<'_>),
) -> impl Stream<Item = R> {
    // The flag says that the last poll gave a reply. Another is then sure to follow, so no wake is needed.
    let shared = Arc::new(Mutex::new((call, false)));
    let weak = Arc::downgrade(&shared);
    tokio::spawn(async move {
        loop {
            tokio::time::sleep(PAUSE).await;
            let Some(shared) = weak.upgrade() else { return };
            if let Ok((call, true)) = shared.try_lock().as_deref_mut() {
                take_requests(call, &mut Context::from_waker(Waker::noop()));
            }
        }
    });
    stream::poll_fn(move |context| {
        let (call, has_replied) = &mut *shared.lock().unwrap_or_else(PoisonError::into_inner);
        let reply = poll_reply(call, context);
        *has_replied = reply.is_ready();
        reply.map(Some)
    })
}

#[cfg(test)]
mod tests {
    use futures_util::StreamExt;
    use tokio::sync::Notify;

    use super::*;

    #[tokio::test]
    async fn requests_are_taken_while_a_reply_is_held_up() {
        let taken = Arc::new(Notify::new());
        let mut replies = replies(taken.clone(), |_, _| Poll::Ready(()), |taken, _| taken.notify_one());
        replies.next().await;
        tokio::time::timeout(Duration::from_secs(60), taken.notified()).await.unwrap();
    }
}
