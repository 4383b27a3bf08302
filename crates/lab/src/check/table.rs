//! The summary, for people.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use rankcast_topology::Role;

use super::{HostOutage, Summary};
use crate::records::HostUse;

/// The most names that one row lists.
const LISTED: usize = 6;

fn list(items: impl ExactSizeIterator<Item = String>) -> String {
    let more = items.len().saturating_sub(LISTED);
    let shown = items.take(LISTED).collect::<Vec<_>>().join(", ");
    if more == 0 { shown } else { format!("{shown} and {more} more") }
}

fn by_role(figures: &BTreeMap<Role, f64>, decimals: usize) -> String {
    list(figures.iter().map(|(role, figure)| format!("{role:?} {figure:.decimals$}").to_lowercase()))
}

impl Summary {
    fn liar_row(&self, relay: &str) -> String {
        let fate = match self.named.iter().find(|named| named.relay == relay) {
            Some(named) => format!("was named {:.3} s after the first", named.after_first_s),
            None => "was not named".to_owned(),
        };
        format!("{relay} spoiled {} generations, and {fate}", self.spoiled[relay])
    }

    fn time_row(&self) -> Option<String> {
        let (factor, charge, percent) = (self.dilation?, self.charge?, self.late_timer_share? * 100.0);
        Some(format!(
            "dilated {factor} times, with processor time charged at {charge}; {percent:.2}% of timers late"
        ))
    }

    fn rows(&self) -> Vec<(&str, String)> {
        let Self { offered, acknowledged, delivered, wrong, out_of_order, missing, expired, .. } = self;
        let Self { corrected, refused, short, repaired, latency_ms: ms, .. } = self;
        let kind = match (self.simulated, self.memory_backed) {
            (true, _) => "simulated nodes",
            (false, true) => "processes, keepers' folders in memory",
            (false, false) => "processes",
        };
        let dilated = self.dilation.map_or(String::new(), |factor| format!(" (dilated {factor} times)"));
        let mut rows = vec![
            ("mesh", format!("{} {kind}, seed {}", self.nodes, self.seed)),
            ("time", self.time_row().unwrap_or_default()),
            ("batches", format!("{offered} offered, {acknowledged} acknowledged, {delivered} delivered")),
            (
                "deliveries",
                format!("{wrong} wrong, {out_of_order} out of order, {missing} missing, {expired} expired"),
            ),
            (
                "receptions",
                format!("{corrected} corrected, {refused} refused, {short} short, {repaired} repaired"),
            ),
            (
                "latency, ms",
                format!(
                    "p50 {:.1}, p99 {:.1}, p99.9 {:.1}, max {:.1}{dilated}",
                    ms.p50, ms.p99, ms.p999, ms.max
                ),
            ),
            ("wire", format!("{:.2} bytes for each byte delivered", self.wire_bytes_per_delivered_byte)),
        ];
        if self.confirmed_ms.max > 0.0 {
            let (count, ms) = (self.confirmed, self.confirmed_ms);
            rows.push((
                "confirmed, ms",
                format!("{count} by all: p50 {:.1}, p99 {:.1}, max {:.1}", ms.p50, ms.p99, ms.max),
            ));
        }
        if !self.simulated {
            rows.push(("CPU, µs/batch", by_role(&self.cpu_us_per_batch, 0)));
            rows.push(("memory, MB", by_role(&self.max_rss_mb, 0)));
            let all = self.total_cores.map_or(String::new(), |all| format!("; {all:.1} in all"));
            rows.push(("most cores", by_role(&self.max_cores, 2) + &all));
            rows.push(("most Gbit/s", by_role(&self.max_gbit, 2)));
        }
        rows.extend(self.hosts.iter().map(|HostUse { host, cores, cpu_share, received_mbit, sent_mbit }| {
            let percent = cpu_share * 100.0;
            ("host", format!("{host}: {percent:.0}% of {cores} cores, {received_mbit:.0} Mbit/s in and {sent_mbit:.0} out"))
        }));
        rows.extend(self.outages.iter().map(|HostOutage { host, from_s, until_s }| {
            let until = until_s.map_or("the end".into(), |until| format!("{until:.2} s"));
            ("outage", format!("host {host} was silent from {from_s:.2} s to {until}"))
        }));
        if self.hosts.len() > 1 {
            let (bare, error) = (self.bare_udp_ms, self.clock_error_ms);
            let path = format!("p50 {:.1}, p99.9 {:.1}, along the longest path", bare.p50, bare.p999);
            rows.extend((bare.max > 0.0).then_some(("bare UDP, ms", path)));
            let known = |ms| format!("latencies are right to within {ms:.1} ms");
            rows.push(("clocks", error.map_or("some hosts never heard the first".into(), known)));
        }
        rows.extend(self.liars.iter().map(|relay| ("liar", self.liar_row(relay))));
        rows.push(("entry links", list(self.entry_links.iter().cloned())));
        let bad = self
            .bad_links
            .iter()
            .map(|bad| format!("{} ({})", bad.link, format!("{:?}", bad.kind).to_lowercase()));
        rows.push(("bad links", list(bad.collect::<BTreeSet<_>>().into_iter())));
        rows.push(("alarms", list(self.alarms.iter().map(|(kind, count)| format!("{kind} ({count})")))));
        rows
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (label, text) in self.rows().iter().filter(|(_, text)| !text.is_empty()) {
            writeln!(f, "{label:<15}{text}")?;
        }
        for (rule, breaches) in &self.broken {
            writeln!(f, "\nBROKEN: {rule:?} ({})", breaches.count)?;
            breaches.examples.iter().try_for_each(|example| writeln!(f, "  {example}"))?;
        }
        if self.void {
            write!(
                f,
                "\nVOID: the host did not keep up, so no time above counts. Give --dilate a higher factor."
            )?;
        }
        match (self.ok, self.void) {
            (false, _) => write!(f, "\nThe run failed."),
            (true, true) => Ok(()),
            (true, false) => write!(f, "\nEvery promise held."),
        }
    }
}
