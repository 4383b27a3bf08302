//! Where a stream starts that has no saved position.

use std::{collections::BTreeMap, str::FromStr};

use anyhow::{Result, bail};
use rankcast_client::{Position, Start};

use super::position_file::{self, PositionFile, key};

/// The value of `--from`.
#[derive(Clone, Default)]
pub struct Origin {
    /// By [`key`].
    pub positions: BTreeMap<String, Position>,
    /// Where every other stream starts, if those are read.
    pub others: Option<End>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum End {
    Oldest,
    Now,
}

impl Origin {
    pub fn start(&self, stream: String, saved: Option<&PositionFile>) -> Result<Start> {
        let saved = saved.and_then(|file| file.positions.get(&key(&stream)));
        Ok(match (saved.or(self.positions.get(&key(&stream))), self.others) {
            (Some(position), _) => Start::At(Position { stream, ..position.clone() }),
            (None, Some(End::Oldest)) => Start::Oldest(stream),
            (None, Some(End::Now)) => Start::Now(stream),
            (None, None) => {
                bail!("--from has no position for stream {stream}: add a line with one, or with `oldest`")
            }
        })
    }
}

impl FromStr for Origin {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if text.eq_ignore_ascii_case("now") {
            return Ok(Self { others: Some(End::Now), ..Self::default() });
        }
        let (oldest, lines): (Vec<_>, Vec<_>) =
            text.lines().partition(|it| it.trim().eq_ignore_ascii_case("oldest"));
        let others = oldest.first().map(|_| End::Oldest);
        let positions = position_file::parse(&lines.join("\n"), "--from").ok();
        let positions = positions.filter(|it| others.is_some() || !it.is_empty());
        let hint = "write oldest, now or DEPLOYMENT/STREAM/NUMBER, with one line for each stream";
        Ok(Self { positions: positions.ok_or(hint)?, others })
    }
}
