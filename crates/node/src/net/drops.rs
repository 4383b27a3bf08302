//! Why the kernel dropped datagrams, and whose fault that was.
//!
//! A socket has one count for all its drops: a full buffer, which is this node's fault, and a bad UDP
//! checksum, which is a link's. The network namespace counts the two apart, so its totals settle which it was.

use std::{collections::VecDeque, fs, sync::Arc, time::Duration};

use rankcast_link::MAX_BATCH_DATAGRAMS;
use rankcast_wire::{Counter, Time};

use super::{Net, Socket};

/// The totals cost tens of microseconds to read, so drops gather for this long, well short of when a gap
/// counts as loss.
const GATHER: Duration = Duration::from_millis(20);
/// Or until there are this many. Twice as many full batches overrun the replay window, and count at once.
const GATHERED: u64 = 32;
/// A socket tells of a drop only with its next datagram, which an idle link sends within half a second.
const UNCLAIMED_FOR: Duration = Duration::from_secs(2);
/// Sockets are added to trace damage only up to this many, as each is polled in every round.
const MOST_SOCKETS: usize = 128;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Causes {
    /// Batches that found no room.
    overflowed: u64,
    /// Datagrams with a bad checksum.
    damaged: u64,
}

impl Causes {
    /// The totals of this network namespace, over IPv4 and IPv6.
    fn read() -> Self {
        let [v4, v6] = ["/proc/thread-self/net/snmp", "/proc/thread-self/net/snmp6"]
            .map(|path| fs::read_to_string(path).unwrap_or_default());
        Self::parse(&v4, &v6)
    }

    fn parse(v4: &str, v6: &str) -> Self {
        let mut rows = v4.lines().filter_map(|line| line.strip_prefix("Udp:")).map(str::split_whitespace);
        let v4 = rows.next().zip(rows.next()).into_iter().flat_map(|(names, totals)| names.zip(totals));
        let v6 = v6.lines().filter_map(|line| line.strip_prefix("Udp6")?.split_once(char::is_whitespace));
        let mut causes = Self::default();
        for (name, total) in v4.chain(v6) {
            let total = total.trim().parse().unwrap_or(0);
            match name {
                "RcvbufErrors" | "MemErrors" => causes.overflowed += total,
                "InCsumErrors" => causes.damaged += total,
                _ => {}
            }
        }
        causes
    }
}

/// The namespace's recent drops that no socket of this node has yet told of.
#[derive(Default)]
struct Ledger {
    totals: Causes,
    unclaimed: VecDeque<(Time, Causes)>,
}

impl Ledger {
    fn enter(&mut self, now: Time, totals: Causes) {
        let before = std::mem::replace(&mut self.totals, totals);
        self.unclaimed.retain(|&(at, left)| now.since(at) < UNCLAIMED_FOR && left != Causes::default());
        let overflowed = totals.overflowed.saturating_sub(before.overflowed);
        let damaged = totals.damaged.saturating_sub(before.damaged);
        self.unclaimed.push_back((now, Causes { overflowed, damaged }));
    }

    /// A drop is damage only if no overflow can explain it and a checksum can, so no sound link is blamed.
    fn claim(&mut self, dropped: u64) -> Causes {
        let rest = dropped - self.take(dropped, |causes| &mut causes.overflowed);
        let damaged = self.take(rest, |causes| &mut causes.damaged);
        Causes { overflowed: dropped - damaged, damaged }
    }

    fn take(&mut self, most: u64, cause: fn(&mut Causes) -> &mut u64) -> u64 {
        self.unclaimed.iter_mut().map(|(_, left)| cause(left)).fold(0, |taken, left| {
            let more = (most - taken).min(*left);
            *left -= more;
            taken + more
        })
    }
}

/// Drops whose cause has yet to be looked up.
pub(super) struct Drops {
    waiting: Vec<(Arc<Socket>, u64)>,
    due: Time,
    ledger: Ledger,
}

impl Drops {
    pub(super) fn new() -> Self {
        let ledger = Ledger { totals: Causes::read(), ..Ledger::default() };
        Self { waiting: Vec::new(), due: Time(0), ledger }
    }

    pub(super) fn add(&mut self, socket: &Arc<Socket>, dropped: u32) {
        self.waiting.push((socket.clone(), dropped.into()));
        if self.waiting.iter().map(|(_, dropped)| dropped).sum::<u64>() >= GATHERED {
            self.due = Time(0);
        }
    }

    pub(super) fn deadline(&self) -> Option<Time> {
        (!self.waiting.is_empty()).then_some(self.due)
    }
}

impl Net {
    /// Puts the drops that are due down to this node or to its links.
    pub(super) fn explain_drops(&mut self, now: Time) {
        if self.drops.deadline().is_none_or(|due| now < due) {
            return;
        }
        self.drops.due = now + GATHER;
        self.drops.ledger.enter(now, Causes::read());
        for (socket, dropped) in std::mem::take(&mut self.drops.waiting) {
            let Causes { overflowed, damaged } = self.drops.ledger.claim(dropped);
            self.shared.count(Counter::Overflowed, overflowed);
            self.shared.count(Counter::BadChecksums, damaged);
            let mut suspects = Vec::new();
            for slot in self.links.values() {
                let (terms, gate) = (slot.link.terms(), &slot.outlet.gate);
                if !socket.serves(terms.near, terms.far) {
                    continue;
                }
                gate.excuse_loss(overflowed * MAX_BATCH_DATAGRAMS as u64);
                if socket.only.is_some() {
                    gate.count_damage(damaged);
                } else if damaged > 0 && slot.link.health().lost > 0 {
                    suspects.push(terms.clone());
                }
            }
            // The kernel does not say who sent a damaged datagram, but a socket that reads one link does.
            for terms in suspects {
                if self.sockets.len() < MOST_SOCKETS {
                    self.branch(&socket, &terms);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn causes(overflowed: u64, damaged: u64) -> Causes {
        Causes { overflowed, damaged }
    }

    #[test]
    fn both_families_are_read() {
        let v4 = "Tcp: InCsumErrors\nTcp: 900\nUdp: InErrors RcvbufErrors InCsumErrors MemErrors\nUdp: 7 1 2 4\n\
                  UdpLite: InErrors RcvbufErrors\nUdpLite: 900 900\n";
        let v6 = "Udp6RcvbufErrors   \t10\nUdp6InCsumErrors   \t20\nUdpLite6InCsumErrors \t900\n";
        assert_eq!(Causes::parse(v4, v6), causes(15, 22));
    }

    #[test]
    fn an_overflow_is_never_taken_for_damage() {
        let (mut ledger, second) = (Ledger::default(), |second: u64| Time(second * 1_000_000));
        ledger.enter(second(1), causes(0, 50));
        assert_eq!(ledger.claim(3), causes(0, 3));
        // The totals run ahead of what the socket has told.
        ledger.enter(second(1), causes(40, 50));
        assert_eq!(ledger.claim(10), causes(10, 0));
        ledger.enter(second(2), causes(40, 50));
        assert_eq!(ledger.claim(32), causes(30, 2));
        ledger.enter(second(9), causes(40, 50));
        assert_eq!(ledger.claim(5), causes(5, 0), "a drop with no known cause is the node's own");
    }
}
