//! Which edits can reach every node.

use rankcast_topology::{KnownLinks, Role, Sample, Wiring};

fn with_uplink(relay: &str) -> Sample {
    Sample::new().stream("s", &["a", "b"]).attach("m", Role::Monitor, &["a", "b"]).receiver("x", &[relay])
}

fn stranded(edit: impl FnOnce(&mut Sample)) -> Vec<String> {
    let (first, mut edited) = (with_uplink("a").mesh(), with_uplink("b"));
    edit(&mut edited);
    let next = edited.after(&first);
    let nodes = Wiring::new(&next).strands(&first, first.node_named("m").unwrap());
    nodes.into_iter().map(|node| next.node_name(node)).collect()
}

#[test]
fn a_version_strands_a_node_only_if_no_old_link_to_it_can_stay() {
    assert!(stranded(|_| {}).is_empty());
    let remove = |it: &mut Sample| {
        it.draft.nodes.retain(|node| node.name != "a");
        it.draft.links.retain(|link| !link.ends.contains(&"a".into()));
    };
    assert_eq!(stranded(remove), ["x"]);
    let give_away = |it: &mut Sample| {
        *it = it.clone().receiver("y", &["b"]);
        let [.., x, y] = &mut it.draft.nodes[..] else { unreachable!() };
        std::mem::swap(&mut x.address, &mut y.address);
    };
    assert_eq!(stranded(give_away), ["x"]);
}

#[test]
fn a_damaged_list_of_links_is_not_read() {
    let mesh = with_uplink("a").mesh();
    let known = KnownLinks {
        deployment: mesh.deployment,
        links: mesh.links.clone().into_iter().collect(),
        dismissed: None,
    };
    let bytes = known.to_bytes();
    assert_eq!(KnownLinks::from_bytes(&bytes), Some(known));
    for bit in 0..bytes.len() * 8 {
        let mut damaged = bytes.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        assert_eq!([&damaged[..], &bytes[..bit / 8]].map(KnownLinks::from_bytes), [None, None]);
    }
}

#[test]
fn later_versions_remember_where_both_ends_of_a_link_were() {
    let mut sample = Sample::new().stream("s", &["r"]).receiver("x", &["r"]);
    let (mut mesh, mut counts) = (sample.mesh(), Vec::new());
    for name in ["x", "r"] {
        let node = sample.draft.nodes.iter_mut().find(|node| node.name == name).unwrap();
        node.address = node.address.map(|old| (old.ip(), old.port() + 1).into());
        mesh = sample.after(&mesh);
        assert!(sample.after(&mesh).says_the_same_as(&mesh));
        counts.push(mesh.links_to_former_addresses(mesh.node_named("r").unwrap()).count());
    }
    assert_eq!(counts, [0, 1]);
}
