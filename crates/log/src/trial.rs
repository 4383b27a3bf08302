//! Four rules against restored disks and memory, which are on trial. `LOG_RULE` turns one on, for `tests/sim/prices.rs`.
//! Each is off by default, since an ordinary power cut, failover or pause pays for it: see
//! journal/restored-disks-and-memory.md.

use std::sync::LazyLock;

#[derive(Clone, Copy, PartialEq)]
pub enum Rule {
    /// A source that finds no quorum of seated runs stops until an order.
    Halt,
    /// It goes on at fresh numbers instead.
    Jump,
    /// Every epoch goes on at fresh numbers, unless its source has written the one before.
    JumpAtEachEpoch,
    /// A keeper that has been paused for longer than a lease takes a new run.
    PauseIsRestart,
}

pub fn is_on(rule: Rule) -> bool {
    static ON: LazyLock<Option<Rule>> = LazyLock::new(|| match &std::env::var("LOG_RULE").ok()?[..] {
        "halt" => Some(Rule::Halt),
        "jump" => Some(Rule::Jump),
        "jump-at-each-epoch" => Some(Rule::JumpAtEachEpoch),
        "pause-is-restart" => Some(Rule::PauseIsRestart),
        _ => None,
    });
    *ON == Some(rule)
}
