//! Whether holding flights open brings them company.
//!
//! It does if batches come at their own pace. It does not if each publisher waits for one outcome before it offers more,
//! and then it only slows them. A source cannot tell which, so it tries, and backs off for as long as that fails.
//! Batches that come at random often leave a flight alone, so a wait that succeeded excuses a few that do not.

/// After a wait in vain, so many flights leave without one. That doubles each time, up to a number at which a publisher
/// that waits for each outcome is held up in under one of a thousand.
const LEAST_BACKOFF: u32 = 4;
const MOST_BACKOFF: u32 = 1024;
/// The lone flights that one with company excuses, and the most that can be saved up.
const CREDIT: u32 = 4;
const MOST_CREDIT: u32 = 12;

#[derive(Debug)]
pub struct Linger {
    /// The flights that must yet follow each other closely before one lingers.
    left: u32,
    backoff: u32,
    credit: u32,
}

impl Default for Linger {
    fn default() -> Self {
        Self { left: LEAST_BACKOFF, backoff: LEAST_BACKOFF, credit: 0 }
    }
}

/// How a flight came to close.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Closing {
    /// It found the stream quiet.
    Alone,
    /// It followed another closely, and did not linger.
    Promptly,
    /// It lingered, and a batch joined it meanwhile.
    Joined,
    /// It lingered in vain.
    InVain,
}

impl Linger {
    /// Whether a flight lingers, given whether it follows the last one closely.
    pub fn is_on(&self, follows_closely: bool) -> bool {
        self.credit > 0 || self.left == 0 && follows_closely
    }

    pub fn note(&mut self, closing: Closing) {
        match closing {
            Closing::Alone | Closing::InVain if self.credit > 0 => self.credit -= 1,
            Closing::Alone => self.left = self.left.max(1),
            Closing::Promptly => self.left = self.left.saturating_sub(1),
            Closing::Joined => {
                self.backoff = LEAST_BACKOFF.max(self.backoff / 4);
                self.credit = MOST_CREDIT.min(self.credit + CREDIT);
            }
            Closing::InVain => (self.left, self.backoff) = (self.backoff, MOST_BACKOFF.min(2 * self.backoff)),
        }
    }
}
