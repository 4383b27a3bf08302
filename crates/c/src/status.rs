//! How a call ends.

use std::{
    cell::RefCell,
    ffi::{CString, c_char},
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
    /// The batch may yet be committed.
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
    let Err(Failure(status, why)) = call() else { return RankcastStatus::Ok };
    // A handler of `atexit` runs after the thread's own values have gone.
    _ = LAST.try_with(|last| last.replace(c_string(&why)));
    status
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
