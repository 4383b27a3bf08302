//! How a call ends.

use std::{
    cell::RefCell,
    ffi::{CString, c_char},
    panic::{AssertUnwindSafe, catch_unwind},
    thread,
};

use rankcast_client::{Error, Unconfirmed};

/// How a call ended. After a failure, `rankcast_error` says why.
#[repr(C)]
pub enum RankcastStatus {
    Ok,
    /// No event came in time, or some receivers have not confirmed.
    Timeout,
    /// No node can serve now. Try again.
    Unavailable,
    /// The call is wrong or not granted. Trying again will not help.
    Refused,
    /// The batch was certainly not sent.
    NotSent,
    /// The batch may yet be committed. A call that fails inside the library, as for want of a thread, ends so too.
    Unknown,
    /// The consumer did not act on the batch at some receiver, as when it was stale.
    LeftOut,
}

pub struct Failure(pub RankcastStatus, pub String);

thread_local! {
    static LAST: RefCell<CString> = RefCell::default();
}

/// Why this thread's last failed call failed. The text lasts until its next one.
#[unsafe(no_mangle)]
pub extern "C" fn rankcast_error() -> *const c_char {
    LAST.try_with(|last| last.borrow().as_ptr()).unwrap_or(c"".as_ptr())
}

pub fn attempt(call: impl FnOnce() -> Result<(), Failure>) -> RankcastStatus {
    let Err(Failure(status, why)) = shield(call) else { return RankcastStatus::Ok };
    // A handler of `atexit` runs after the thread's own values have gone.
    _ = LAST.try_with(|last| last.replace(c_string(&why)));
    status
}

/// Makes a call in such a way that it cannot end the program.
fn shield(call: impl FnOnce() -> Result<(), Failure>) -> Result<(), Failure> {
    struct Lent<F>(F);
    // SAFETY: the caller waits while the other thread runs, and nothing that a call uses is tied to a thread.
    unsafe impl<F> Send for Lent<F> {}
    impl<F> Lent<F> {
        fn take(self) -> F {
            self.0
        }
    }
    // Tokio needs a thread's own values, which have gone before `atexit` handlers and static destructors run.
    let ended = if tokio::runtime::Handle::try_current().is_err_and(|it| it.is_thread_local_destroyed()) {
        let call = Lent(call);
        thread::scope(|scope| {
            thread::Builder::new().spawn_scoped(scope, || call.take()()).map(|it| it.join())
        })
        .map_err(|cause| Error::Unavailable(cause.to_string()))?
    } else {
        catch_unwind(AssertUnwindSafe(call))
    };
    ended.unwrap_or_else(|_| {
        Err(Failure(RankcastStatus::Unknown, "the library failed, as standard error says".into()))
    })
}

/// Frees a handle, after a `last` use.
pub fn free_after<T>(handle: Option<Box<T>>, last: impl FnOnce(T)) {
    _ = shield(|| {
        if let Some(handle) = handle {
            last(*handle);
        }
        Ok(())
    });
}

pub fn c_string(text: &str) -> CString {
    CString::new(text.replace('\0', "\u{fffd}")).expect("no NUL is left")
}

pub fn refused(why: impl ToString) -> Failure {
    Failure(RankcastStatus::Refused, why.to_string())
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let status = match error {
            Error::Unavailable(_) => RankcastStatus::Unavailable,
            Error::Refused(_) => RankcastStatus::Refused,
            Error::NotSent(_) => RankcastStatus::NotSent,
            Error::Unknown(_) => RankcastStatus::Unknown,
        };
        Self(status, error.to_string())
    }
}

impl From<Unconfirmed> for Failure {
    fn from(error: Unconfirmed) -> Self {
        match error {
            Unconfirmed::Failed(error) => error.into(),
            Unconfirmed::LeftOut { .. } => Self(RankcastStatus::LeftOut, error.to_string()),
            late => Self(RankcastStatus::Timeout, late.to_string()),
        }
    }
}
