//! Why a call failed.

use tonic::{Code, Status};

pub(crate) const NO_NOW: &str = "a consumer cannot start at `now`";

/// Why a call failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The node cannot be reached, or cannot serve yet. Try again, here or at another node.
    #[error("{0}")]
    Unavailable(String),
    /// The request is wrong or not granted. Trying it again will not help.
    #[error("{0}")]
    Refused(String),
    /// The batch was certainly not sent.
    #[error("the batch was not sent: {0}")]
    NotSent(String),
    /// The batch may yet be committed. [`Client::outcome`](crate::Client::outcome) can tell.
    #[error("it is unknown whether the batch was sent: {0}")]
    Unknown(String),
}

impl Error {
    /// Why none of several nodes serves. The last one's cause alone may only be that it is a standby.
    pub(crate) fn unavailable_at_all<'a>(failures: impl Iterator<Item = &'a Self>) -> Option<Self> {
        let mut causes = Vec::new();
        for failure in failures {
            if let Self::Unavailable(cause) = failure
                && !causes.contains(&cause.as_str())
            {
                causes.push(cause);
            }
        }
        (!causes.is_empty()).then(|| Self::Unavailable(causes.join(". At another: ")))
    }

    /// Whether a consumer was refused a start at `now`, which no other receiver or later try would take.
    pub(crate) fn refuses_now(&self) -> bool {
        matches!(self, Self::Refused(reason) if reason.starts_with(NO_NOW))
    }

    /// Whether a sound receiver has ended a subscription so that its unread batches are dropped.
    pub(crate) fn is_recall(&self) -> bool {
        matches!(self, Self::Unavailable(reason) if reason == crate::transport::RECALLED)
    }

    /// The node broke the API's rules.
    pub(crate) fn unexpected(what: &str) -> Self {
        Self::Refused(format!("the node sent {what}; check that it is no newer than this client"))
    }
}

impl From<Status> for Error {
    fn from(status: Status) -> Self {
        // A status with a cause was made here, from a broken connection, whatever its code.
        if let Some(cause) = std::error::Error::source(&status) {
            return Self::Unavailable(format!("the connection to the node failed: {}", root_cause(cause)));
        }
        match status.code() {
            // A node says only the first of these. The rest come from a broken call, or a proxy on the way.
            Code::Unavailable | Code::Unknown | Code::Cancelled | Code::Internal | Code::DeadlineExceeded => {
                Self::Unavailable(status.message().into())
            }
            Code::Unimplemented => {
                Self::Refused("the node is older than this client, and cannot do that; upgrade it".into())
            }
            _ => Self::Refused(status.message().into()),
        }
    }
}

/// The last error of a chain. Those before it only name the layers that it passed through.
pub(crate) fn root_cause<'a>(
    error: &'a (dyn std::error::Error + 'static),
) -> &'a (dyn std::error::Error + 'static) {
    error.source().map_or(error, root_cause)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_proxys_timeout_is_worth_retrying_and_a_refusal_is_not() {
        assert!(matches!(Status::deadline_exceeded("").into(), Error::Unavailable(_)));
        assert!(matches!(Status::permission_denied("").into(), Error::Refused(_)));
    }
}
