//! Why the kernel dropped datagrams, and whose fault that was.
//!
//! A socket has one count for all its drops: a full buffer, which is this node's fault, and a bad UDP
//! checksum, which is a link's. The network namespace counts the two apart, so its totals settle which it was.

use std::{collections::VecDeque, fs, time::Duration};

use rankcast_wire::Time;

/// A socket tells of a drop only with its next datagram, which an idle link sends within half a second.
const UNCLAIMED_FOR: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Causes {
    /// Batches that found no room.
    pub(super) overflowed: u64,
    /// Datagrams with a bad checksum.
    pub(super) damaged: u64,
}

impl Causes {
    /// The totals of this network namespace, over IPv4 and IPv6.
    pub(super) fn read() -> Self {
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
pub(super) struct Ledger {
    totals: Causes,
    unclaimed: VecDeque<(Time, Causes)>,
}

impl Ledger {
    pub(super) fn new() -> Self {
        Self { totals: Causes::read(), ..Self::default() }
    }

    pub(super) fn enter(&mut self, now: Time, totals: Causes) {
        let before = std::mem::replace(&mut self.totals, totals);
        self.unclaimed.retain(|&(at, left)| now.since(at) < UNCLAIMED_FOR && left != Causes::default());
        let overflowed = totals.overflowed.saturating_sub(before.overflowed);
        let damaged = totals.damaged.saturating_sub(before.damaged);
        self.unclaimed.push_back((now, Causes { overflowed, damaged }));
    }

    /// A drop is damage only if no overflow can explain it and a checksum can, so no sound link is blamed.
    pub(super) fn claim(&mut self, dropped: u64) -> Causes {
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
