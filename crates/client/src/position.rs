//! Places in a stream.

use std::{fmt, str::FromStr};

use crate::{
    Error,
    proto::{self, start},
};

pub use proto::Position;

impl Position {
    /// The stream's history up to it, or 0 if it has none, or its number has been changed since.
    pub fn history(&self) -> u64 {
        self.last.filter(|last| last.seq.checked_add(1) == Some(self.next)).map_or(0, |last| last.history)
    }
}

/// Shows as `deployment/stream/next`, which parses back. If it knows its last batch, `+seq.history` follows
/// the deployment.
impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.deployment)?;
        if let Some(proto::LastBatch { seq, history }) = self.last {
            write!(f, "+{seq}.{history:016x}")?;
        }
        write!(f, "/{}/{}", self.stream, self.next)
    }
}

impl FromStr for Position {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let parse = || {
            let (deployment, rest) = text.trim().split_once('/')?;
            let (stream, next) = rest.rsplit_once('/')?;
            let (deployment, last) = match deployment.split_once('+') {
                Some((deployment, last)) => {
                    let (seq, history) = last.split_once('.')?;
                    let history = u64::from_str_radix(history, 16).ok()?;
                    (deployment, Some(proto::LastBatch { seq: seq.parse().ok()?, history }))
                }
                None => (deployment, None),
            };
            Some(Self {
                deployment: deployment.into(),
                stream: stream.into(),
                next: next.parse().ok()?,
                last,
            })
        };
        parse().ok_or_else(|| {
            Error::Refused(format!("{text:?} is not a position: write DEPLOYMENT/STREAM/NUMBER"))
        })
    }
}

/// Where a subscription to one stream starts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Start {
    /// At a saved position.
    At(Position),
    /// In the named stream, at the oldest batch that has not expired.
    Oldest(String),
    /// In the named stream, at the next batch to be committed. A [named](crate::Subscriber::named) consumer is refused it.
    Now(String),
}

impl Start {
    /// The stream's name.
    pub fn stream(&self) -> &str {
        match self {
            Self::At(Position { stream, .. }) | Self::Oldest(stream) | Self::Now(stream) => stream,
        }
    }
}

impl From<Start> for proto::Start {
    fn from(start: Start) -> Self {
        let kind = match start {
            Start::At(position) => start::Kind::At(position),
            Start::Oldest(stream) => start::Kind::Oldest(stream),
            Start::Now(stream) => start::Kind::Now(stream),
        };
        Self { kind: Some(kind) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_position_parses_back() {
        for last in [None, Some(proto::LastBatch { seq: 6, history: u64::MAX })] {
            let position = Position { deployment: "ab12".into(), stream: "north/east".into(), next: 7, last };
            assert_eq!(format!(" {position}\r").parse(), Ok(position));
        }
    }

    #[test]
    fn other_text_is_not_a_position() {
        for text in [
            "",
            "7",
            "north/7",
            "ab12/north/",
            "ab12/north/-1",
            "ab12+/north/7",
            "ab12+6./north/7",
            "ab12+.1/north/7",
            "ab12+6.x/north/7",
        ] {
            assert!(text.parse::<Position>().is_err(), "{text}");
        }
    }
}
