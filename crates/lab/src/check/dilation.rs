//! What a dilated run adds to the summary.

use super::{Judge, Summary, summary::ROLES};
use crate::records::{Dilated, Spent};

impl Summary {
    pub(super) fn add_dilation(&mut self, judge: &Judge) {
        let hosts = &judge.records.dilations;
        let Some(first) = hosts.first() else { return };
        self.dilation = Some((first.factor * 10.0).round() / 10.0);
        self.charge = hosts.iter().map(|host| host.charge).reduce(f64::min);
        self.late_timer_share = hosts.iter().map(|host| Dilated::late_share(host.timers)).reduce(f64::max);
        self.void = self.late_timer_share > Some(Dilated::MOST_LATE);
        let mut total = 0.0;
        for (node, runs) in &judge.records.usage {
            let sum =
                |of: fn(&Spent) -> u64| runs.iter().flat_map(|it| &it.spent).map(of).sum::<u64>() as f64;
            let mean = |of| sum(of) * 1e6 / sum(|spent| spent.span_us).max(1.0);
            let cores = mean(|spent| spent.threads.iter().map(|thread| thread.working_us).sum()) / 1e6;
            let gbit = mean(|spent| spent.sent_bytes).max(mean(|spent| spent.received_bytes)) * 8e-9;
            total += cores;
            let Some(&role) = judge.roles.get(node.as_str()).filter(|role| ROLES.contains(role)) else {
                continue;
            };
            for (worst, own) in [(&mut self.max_cores, cores), (&mut self.max_gbit, gbit)] {
                worst.entry(role).and_modify(|worst| *worst = worst.max(own)).or_insert(own);
            }
        }
        self.total_cores = Some(total);
    }
}
