//! Wakes a worker's clients once for all that one round brings them, and lends the first few its thread.

use std::{
    cell::{Cell, RefCell},
    task::Waker,
};

/// How many clients a worker serves by itself after one round. Serving one costs little more than waking a thread to do
/// it, and the limit keeps a crowd of them from holding its lanes up.
const LOANS: u32 = 2;

thread_local! {
    static IS_GATHERING: Cell<bool> = const { Cell::new(false) };
    static GATHERED: RefCell<Vec<Waker>> = const { RefCell::new(Vec::new()) };
    static LOANS_LEFT: Cell<u32> = const { Cell::new(0) };
}

/// Wakes a client. In a lane's callback, that waits for the end of the worker's round.
pub fn wake(waker: Waker) {
    if IS_GATHERING.get() { GATHERED.with_borrow_mut(|gathered| gathered.push(waker)) } else { waker.wake() }
}

/// Whether the waker that asks may do its client's work here and now. The work must be short, and never block.
pub fn borrow_thread() -> bool {
    LOANS_LEFT.replace(LOANS_LEFT.get().saturating_sub(1)) > 0
}

/// Runs lanes' callbacks, and then wakes those that they have asked to [`wake`].
pub(crate) fn gather(callbacks: impl FnOnce()) {
    IS_GATHERING.set(true);
    callbacks();
    IS_GATHERING.set(false);
    LOANS_LEFT.set(LOANS);
    GATHERED.with_borrow_mut(|gathered| gathered.drain(..).for_each(Waker::wake));
    LOANS_LEFT.set(0);
}

#[cfg(test)]
mod tests {
    use std::{
        sync::{Arc, Mutex},
        task::Wake,
    };

    use super::*;

    /// For each wake, whether it got the thread.
    #[derive(Default)]
    struct Client(Mutex<Vec<bool>>);

    impl Wake for Client {
        fn wake(self: Arc<Self>) {
            self.0.lock().unwrap().push(borrow_thread());
        }
    }

    #[test]
    fn clients_are_woken_after_the_callbacks_and_only_a_few_get_the_thread() {
        let client = Arc::new(Client::default());
        gather(|| {
            (0..3).for_each(|_| wake(Arc::clone(&client).into()));
            assert!(client.0.lock().unwrap().is_empty());
        });
        wake(Arc::clone(&client).into());
        assert_eq!(*client.0.lock().unwrap(), [true, true, false, false]);
    }
}
