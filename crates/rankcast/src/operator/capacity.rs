//! Whom a topology leaves short, in an operator's words.

use std::collections::BTreeMap;

use rankcast_plan::report::{Cover, coverage, coverage_and_overloads};
use rankcast_topology::Topology;

/// One line for each group of receivers that `new` cannot serve, or that lose the N-1 they had in `old`, and for each
/// stream that overloads links.
pub fn shortfalls(old: Option<&Topology>, new: &Topology) -> Vec<String> {
    let mut before = BTreeMap::new();
    let (after, overloads) = std::thread::scope(|scope| {
        scope.spawn(|| before = old.map(coverage).unwrap_or_default());
        coverage_and_overloads(new)
    });
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for ((stream, receiver), cover) in after {
        let link = |&link| format!("link {}", new.link_name(link));
        let (problem, causes): (_, Vec<_>) = match (before.get(&(stream, receiver)), &cover) {
            (Some(Cover::Unserved { .. }), Cover::Unserved { cut }) => {
                ("still cannot be served, for lack of capacity on", cut.iter().map(link).collect())
            }
            (_, Cover::Unserved { cut }) => {
                ("cannot be served, for lack of capacity on", cut.iter().map(link).collect())
            }
            (Some(Cover::NMinusOne), Cover::Hanging { relays, links }) => {
                let relays = relays.iter().map(|&relay| new.node_name(relay));
                ("would lose N-1, and hang on", relays.chain(links.iter().map(link)).collect())
            }
            _ => continue,
        };
        groups.entry((stream, problem, causes)).or_default().push(new.node_name(receiver));
    }
    let line = |((stream, problem, causes), receivers): ((_, _, Vec<_>), Vec<_>)| {
        format!(
            "! stream {}: {} {problem} {}",
            new.stream_name(stream),
            receivers.join(", "),
            causes.join(", ")
        )
    };
    let overload = |(stream, links): (_, Vec<_>)| {
        let links = Vec::from_iter(links.into_iter().map(|link| new.link_name(link))).join(", ");
        format!("! stream {}: its declared rate does not fit on {links}", new.stream_name(stream))
    };
    groups.into_iter().map(line).chain(overloads.into_iter().map(overload)).collect()
}
