//! The metrics themselves. They are gathered afresh for each scrape.

use std::{collections::BTreeSet, sync::atomic::AtomicU64};

use prometheus_client::{
    encoding::{EncodeMetric, MetricEncoder, NoLabelSet, text::encode},
    metrics::{MetricType, counter::Counter as Total, family::Family, gauge::Gauge},
    registry::Registry,
};
use rankcast_protocol::status::{
    ConsumerLag, DELAY_BOUNDS_MS, Delays, NodeStatus, State, Status, StreamStatus,
};
use rankcast_topology::{Mesh, Role};
use rankcast_wire::{Counter, LinkHealth};

use crate::shared::{Shared, lock};

type Labels = Vec<(&'static str, String)>;
type LinkTotal = (&'static str, &'static str, fn(&LinkHealth) -> u64);

const LINK_TOTALS: [LinkTotal; 5] = [
    ("link_sent_bytes", "Bytes sent, IP headers included", |health| health.sent_bytes),
    ("link_received", "Sealed datagrams that opened", |health| health.received),
    ("link_lost", "Sealed datagrams that never opened", |health| health.lost),
    ("link_loss_runs", "The runs that losses came in", |health| health.loss_runs),
    ("link_damaged", "Datagrams that failed their seal or checksum", |health| health.damaged),
];

/// The counters that alerts read, which a monitor repeats for each receiver. Relays, which decode below a convicted
/// liar, have the first five, and other roles the first three.
const REPORTED: [Counter; 10] = [
    Counter::Overflowed,
    Counter::FramesShed,
    Counter::FlightsShed,
    Counter::Refused,
    Counter::CorrectedAtT,
    Counter::Corrected,
    Counter::Expired,
    Counter::Repaired,
    Counter::Timed,
    Counter::Late,
];

/// Every metric, in the OpenMetrics text format. `status` is the mesh lane's, if it answered.
pub(super) fn render(shared: &Shared, status: Option<&Status>) -> String {
    let mesh = lock(&shared.view).mesh.clone();
    let node = ("node".into(), mesh.node_name(shared.node).into());
    let mut page = Page(Registry::with_prefix_and_labels("rankcast", [node].into_iter()));
    page.counters(shared);
    page.topology(shared);
    page.gauges(
        "answering",
        "Whether the mesh lane answered this scrape",
        [(vec![], flag(status.is_some()))],
    );
    if let Some(status) = status {
        page.faults(status);
        page.standings(status);
        page.deliveries(status);
        page.taken(status, &mesh);
        page.others(status);
    }
    let mut text = String::new();
    encode(&mut text, &page.0).expect("a string takes any text");
    text
}

fn subject(node: &NodeStatus) -> (&'static str, String) {
    ("subject", node.name.clone())
}

fn flag(set: bool) -> f64 {
    u8::from(set).into()
}

/// A variant's name as JSON has it.
fn word(variant: impl serde::Serialize) -> String {
    serde_json::to_value(variant).ok().and_then(|word| word.as_str().map(String::from)).unwrap_or_default()
}

/// Histograms that have been counted elsewhere.
#[derive(Debug)]
struct Histograms(Vec<(Labels, Delays)>);

impl EncodeMetric for Histograms {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        self.0.iter().try_for_each(|(labels, Delays { batches, sum_us, .. })| {
            let bounds = DELAY_BOUNDS_MS.iter().map(|&ms| ms as f64 / 1e3).chain([f64::INFINITY]);
            let (sum, buckets) = (*sum_us as f64 / 1e6, Vec::from_iter(bounds.zip(*batches)));
            encoder.encode_family(labels)?.encode_histogram::<NoLabelSet>(
                sum,
                batches.iter().sum(),
                &buckets,
                None,
            )
        })
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

struct Page(Registry);

impl Page {
    fn totals(&mut self, name: &str, help: &str, series: impl IntoIterator<Item = (Labels, u64)>) {
        let family = Family::<Labels, Total>::default();
        series.into_iter().for_each(|(labels, total)| _ = family.get_or_create(&labels).inc_by(total));
        self.0.register(name, help, family);
    }

    fn gauges(&mut self, name: &str, help: &str, series: impl IntoIterator<Item = (Labels, f64)>) {
        let family = Family::<Labels, Gauge<f64, AtomicU64>>::default();
        series.into_iter().for_each(|(labels, value)| _ = family.get_or_create(&labels).set(value));
        self.0.register(name, help, family);
    }

    fn counters(&mut self, shared: &Shared) {
        let totals = shared.totals();
        for &counter in Counter::ALL {
            self.totals(counter.name(), counter.help(), [(vec![], totals[counter])]);
        }
        let alarms = shared.events.alarms();
        let kinds = || alarms.iter().map(|(kind, raised)| (vec![("kind", kind.clone())], raised));
        self.totals("alarms", "Alarms raised", kinds().map(|(kind, raised)| (kind, raised.times)));
        let last = kinds().map(|(kind, raised)| (kind, raised.last_us as f64 / 1e6));
        self.gauges("last_alarm_timestamp_seconds", "When an alarm was last raised", last);
    }

    fn topology(&mut self, shared: &Shared) {
        let view = lock(&shared.view).clone();
        self.gauges("topology_version", "The topology in force", [(vec![], view.mesh.version as f64)]);
        let keepers =
            view.mesh.streams.values().map(|s| (vec![("stream", s.name.clone())], s.keepers.len() as f64));
        self.gauges("stream_keepers", "The keepers that the topology lists", keepers);
        let links = || {
            view.links.iter().map(|&(link, up, health)| {
                let neighbour =
                    view.mesh.neighbour(shared.node, link).map(|next| view.mesh.node_name(next.node));
                (
                    vec![("link", view.mesh.link_name(link)), ("neighbour", neighbour.unwrap_or_default())],
                    up,
                    health,
                )
            })
        };
        for (name, help, read) in LINK_TOTALS {
            self.totals(name, help, links().map(|(link, _, health)| (link, read(&health))));
        }
        self.gauges(
            "link_up",
            "Whether the link works both ways",
            links().map(|(link, up, _)| (link, flag(up))),
        );
        let round_trips = links().map(|(link, _, health)| (link, health.round_trip_us as f64 / 1e6));
        self.gauges("link_round_trip_seconds", "The link's present round trip", round_trips);
        let rates = links().filter_map(|(link, _, health)| Some((link, health.outward_rate? as f64)));
        self.gauges(
            "link_rate_bytes",
            "The bytes a second that the link may be sent, as declared or measured",
            rates,
        );
        let narrow = links().filter_map(|(link, _, health)| Some((link, health.inward_rate? as f64)));
        self.gauges(
            "link_inbound_rate_bytes",
            "The bytes a second that a link brings at most, if it is timed as narrow",
            narrow,
        );
    }

    fn faults(&mut self, status: &Status) {
        let named = status
            .named
            .iter()
            .map(|named| (vec![("relay", named.relay.clone()), ("evidence", "proof".into())], 1.0));
        self.gauges("named", "Relays that a proof convicts", named);
        let suspected = status.suspected.iter().map(|it| {
            let [sender, accuser] = it.ends.clone();
            (vec![("link", it.link.clone()), ("sender", sender), ("accuser", accuser)], 1.0)
        });
        self.gauges("suspected", "Links on which one end says that the other sealed false bytes", suspected);
        let unverifiable = status.unverifiable.iter().map(|relay| (vec![("relay", relay.clone())], 1.0));
        self.gauges("unverifiable", "Relays that audits could neither clear nor convict", unverifiable);
        let bad_links = status.bad_links.iter().map(|bad| {
            (
                vec![("link", bad.link.clone()), ("towards", bad.ends[1].clone()), ("kind", word(bad.kind))],
                1.0,
            )
        });
        self.gauges("bad_link", "Faults in one direction of a link", bad_links);
        let explained = status.explained.iter().map(|name| (vec![("subject", name.clone())], 1.0));
        self.gauges(
            "errors_explained",
            "Receivers whose present errors a named relay can explain",
            explained,
        );
        let receivers =
            || status.nodes.iter().filter(|node| node.role == Role::Receiver && node.version.is_some());
        let missed = receivers().map(|node| (vec![subject(node)], node.missed));
        self.totals("missed", "Batches that a receiver missed for good, in all of its runs", missed);
        let gaps = receivers().map(|node| (vec![subject(node)], flag(node.gap)));
        self.gauges("gap", "Whether a receiver missed batches for good within the last hour", gaps);
    }

    /// What a monitor has heard of the other nodes. A node always hears itself, which must not vouch for it.
    fn others(&mut self, status: &Status) {
        let others = || status.nodes.iter().filter(|node| node.name != status.node);
        let unheard = others().map(|node| (vec![subject(node)], flag(node.unheard)));
        self.gauges("unheard", "Whether another node has gone quiet", unheard);
        let totals = others().filter(|node| node.version.is_some()).flat_map(|node| {
            let counters = match node.role {
                Role::Receiver => &REPORTED[..],
                Role::Relay => &REPORTED[..5],
                _ => &REPORTED[..3],
            };
            counters.iter().map(move |counter| {
                let total = node.counters.get(counter.name()).copied().unwrap_or(0);
                (vec![subject(node), ("counter", counter.name().into())], total)
            })
        });
        self.totals("reported", "Another node's counter, as it last said", totals);
        let heard = others().filter(|node| !node.unheard);
        let versions = heard.filter_map(|node| Some((vec![subject(node)], node.version? as f64)));
        self.gauges("reported_topology_version", "The topology in force at another node", versions);
        let alarms = others().flat_map(|node| {
            node.alarms.iter().map(move |kind| (vec![subject(node), ("kind", kind.clone())], 1.0))
        });
        self.gauges("reported_alarm", "Alarms that another node raised in the last ten minutes", alarms);
    }

    /// What holds deliveries up, and how long they take. A monitor knows only of what is wrong.
    fn deliveries(&mut self, status: &Status) {
        let stalled =
            status.nodes.iter().filter_map(|node| Some((vec![subject(node)], node.stalled?.into())));
        self.gauges(
            "stalled",
            "For a node that is short of processor time, the share of the time that its work waits",
            stalled,
        );
        let consumers = |read: fn(&ConsumerLag) -> f64| {
            status.nodes.iter().flat_map(move |node| {
                node.consumers.iter().map(move |it| {
                    let name = it.lag.name.clone().unwrap_or_default();
                    (vec![subject(node), ("stream", it.stream.clone()), ("consumer", name)], read(&it.lag))
                })
            })
        };
        self.gauges(
            "consumer_lag",
            "Batches that a consumer has yet to acknowledge",
            consumers(|it| it.lag as f64),
        );
        self.gauges(
            "consumer_age_seconds",
            "The age of the oldest of them",
            consumers(|it| it.age_ms as f64 / 1e3),
        );
        self.gauges(
            "consumer_slow",
            "Whether an overdue batch waits for the consumer",
            consumers(|it| flag(it.slow)),
        );
        let delays = status.nodes.iter().flat_map(|node| &node.delays);
        let delays =
            Vec::from_iter(delays.map(|(stream, &delays)| (vec![("stream", stream.clone())], delays)));
        let limits =
            delays.iter().filter_map(|(stream, it)| Some((stream.clone(), it.late_after_us? as f64 / 1e6)));
        self.gauges("late_after_seconds", "A batch that takes longer to this receiver is late", limits);
        self.0.register(
            "delay_seconds",
            "Batches' delays from the source, as far as the wall clocks agree",
            Histograms(delays),
        );
    }

    /// These come from the topology, so they stay when a node's own series go.
    fn taken(&mut self, status: &Status, mesh: &Mesh) {
        let known: BTreeSet<_> = status.nodes.iter().map(|node| &node.name).collect();
        let nodes =
            mesh.nodes.iter().filter(|(_, node)| node.role == Role::Receiver && known.contains(&node.name));
        let taken = nodes.flat_map(|(&id, node)| {
            let streams = mesh.streams.iter().filter(move |&(&stream, _)| mesh.carries(id, stream));
            streams.map(|(_, stream)| {
                (vec![("subject", node.name.clone()), ("stream", stream.name.clone())], 1.0)
            })
        });
        self.gauges("stream_taken", "The streams that the topology lists for a receiver", taken);
    }

    /// A monitor speaks of every node, so `subject` says which is meant.
    fn standings(&mut self, status: &Status) {
        let heard = || status.nodes.iter().filter(|node| !node.unheard);
        let series = |read: fn(&StreamStatus) -> f64| {
            heard().flat_map(move |node| {
                node.streams.iter().map(move |(stream, standing)| {
                    (
                        vec![subject(node), ("role", word(node.role)), ("stream", stream.clone())],
                        read(standing),
                    )
                })
            })
        };
        let state = |standing: &StreamStatus| match standing.state {
            State::Live => 0.0,
            State::Standby => 1.0,
            State::Behind => 2.0,
            State::Silent => 3.0,
        };
        self.gauges("stream_state", "0 is live, 1 standby, 2 behind and 3 silent", series(state));
        self.gauges("stream_newest", "The newest number known to be committed", series(|s| s.newest as f64));
        self.gauges(
            "stream_lag",
            "Batches that the slowest subscriber has yet to read or acknowledge, or with none, that the receiver lacks",
            series(|s| s.lag as f64),
        );
    }
}
