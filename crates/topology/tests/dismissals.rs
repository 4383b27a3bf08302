//! What tells a source that it has been removed or given a new key.

use rankcast_topology::{Mesh, Operators, PublicKey, Sample};

fn sample() -> Sample {
    Sample::new().stream("s", &["r"]).receiver("x", &["r"])
}

fn rekeyed() -> Sample {
    let mut sample = sample();
    sample.draft.nodes.iter_mut().find(|node| node.name == "s").unwrap().key = key("new").to_string();
    sample
}

fn key(name: &str) -> PublicKey {
    Sample::key(name).public()
}

/// The version that the holder of `own` and a key is told to wait for, by a neighbour that holds `theirs`.
fn awaited(own: &Mesh, name: &str, theirs: &Mesh) -> Option<u64> {
    let theirs = Mesh::trust(theirs.signed().clone()).unwrap();
    theirs
        .extensions
        .dismissed
        .iter()
        .find_map(|it| own.awaited_version(key(name), it.notice.clone().unwrap(), &Operators::of(own)))
}

#[test]
fn a_dismissal_binds_only_its_key_and_only_before_its_version() {
    let first = sample().mesh();
    let second = rekeyed().after(&first);
    let later = rekeyed().after(&second);
    assert!(later.says_the_same_as(&second));
    assert_eq!([awaited(&first, "s", &later), awaited(&first, "new", &later)], [Some(2), None]);
    assert_eq!(awaited(&second, "s", &later), None);
    assert_eq!(awaited(&first, "s", &sample().after(&later)), None, "its key is listed again");
}

#[test]
fn only_an_operator_of_the_sources_own_version_can_dismiss_it() {
    let (mut before, mut after, usurper) = (sample(), rekeyed(), Sample::key("usurper"));
    (before.draft.operators, after.draft.operators) =
        (vec![key("usurper").to_string()], vec![key("usurper").to_string()]);
    let forged = after.draft.sign(Some(&before.draft.sign(None, &usurper).unwrap()), &usurper).unwrap();
    let first = sample().mesh();
    assert_eq!(awaited(&first, "s", &forged), None);

    let notice =
        postcard::to_stdvec(rekeyed().after(&first).extensions.dismissed[0].notice.as_ref().unwrap())
            .unwrap();
    for (at, flip) in (0..notice.len()).flat_map(|at| [1, 0x80, 0xff].map(|flip| (at, flip))) {
        let mut changed = notice.clone();
        changed[at] ^= flip;
        assert_eq!(
            postcard::from_bytes(&changed).ok().and_then(|it| first.awaited_version(
                key("s"),
                it,
                &Operators::of(&first)
            )),
            None
        );
    }
}

#[test]
fn a_merge_dismisses_a_source_whose_own_side_has_passed_the_other_sides_dismissal() {
    let first = sample().mesh();
    let (own, other) = (sample().after(&sample().after(&first)), rekeyed().after(&first));
    assert_eq!(awaited(&own, "s", &other), None);
    for base in [own.merged_with(&other), other.merged_with(&own)] {
        let merged = rekeyed().draft.sign(Some(&base), &Sample::key("operator")).unwrap();
        assert_eq!(awaited(&own, "s", &merged), Some(4));
    }
}
