//! Meshes to plan for.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rankcast_plan::{
    Conditions, Plan, Planning,
    generate::{Counts, generate},
};
use rankcast_topology::{Mesh, Role, Sample, StreamId, draft};

/// A generated mesh, without caps.
pub fn generated((sources, relays, receivers): (usize, usize, usize), seed: u64) -> Sample {
    let layout = generate(Counts { sources, standbys: 0, relays, receivers, monitors: 0 }, seed);
    let mut sample =
        layout.nodes.iter().fold(Sample::new(), |sample, node| sample.node(&node.name, node.role));
    let link = |&[a, b]: &[usize; 2]| draft::Link::new(&layout.nodes[a].name, &layout.nodes[b].name);
    sample.draft.links = layout.links.iter().map(link).collect();
    let stream = |center: rankcast_plan::generate::Center| {
        draft::Stream::new(&center.name, center.sources, center.keepers, 100)
    };
    sample.draft.streams = layout.streams.into_iter().map(stream).collect();
    sample
}

/// A generated mesh with uneven streams and delays, whose relays' links are its narrowest. Sources and
/// receivers share `edge` Mbit/s or more among their links.
pub fn narrow(counts: (usize, usize, usize), edge: f64, seed: u64) -> Sample {
    let (mut sample, mut rng) = (generated(counts, seed), ChaCha8Rng::seed_from_u64(seed));
    let links = sample.draft.links.clone();
    for link in &mut sample.draft.links {
        let role = |name: &&String| {
            sample.draft.nodes.iter().any(|node| node.name == **name && node.role != Role::Relay)
        };
        let least = link.ends.iter().find(role).map_or(400.0, |end| {
            edge / links
                .iter()
                .filter(|link| link.ends.contains(end) && link.ends[0].starts_with("relay"))
                .count() as f64
        });
        link.capacity_mbit = Some(draft::Capacity::Each([0, 1].map(|_| least * rng.random_range(1.0..2.5))));
        link.delay_ms = rng.random_range(0.5..3.0);
    }
    sample.draft.streams.iter_mut().for_each(|stream| stream.rate = rng.random_range(200..1000));
    sample
}

/// Caps the links between these pairs of nodes.
pub fn cap(sample: &mut Sample, mbit: f64, pairs: &[[&str; 2]]) {
    for link in sample.draft.links.iter_mut().filter(|link| pairs.iter().any(|pair| link.ends == *pair)) {
        link.capacity_mbit = Some(draft::Capacity::Both(mbit));
    }
}

/// Plans a stream from its first source.
pub fn plan_stream(mesh: &Mesh, stream: StreamId, conditions: &Conditions) -> Planning {
    rankcast_plan::plan(mesh, stream, mesh.streams[&stream].sources[0], conditions)
}

/// Plans the first stream, and asserts that the plan is sound.
pub fn plan_under(mesh: &Mesh, conditions: &Conditions) -> Planning {
    let planning = plan_stream(mesh, *mesh.streams.keys().next().unwrap(), conditions);
    crate::judge::assert_sound(mesh, &planning);
    planning
}

/// Plans the first stream of a healthy mesh, and asserts that the plan is sound.
pub fn plan(mesh: &Mesh) -> Planning {
    plan_under(mesh, &Conditions::default())
}

/// The plan of a stream that takes no turns.
pub fn only(planning: &Planning) -> &Plan {
    let [plan] = &planning.plans[..] else { panic!("{} plans", planning.plans.len()) };
    plan
}
