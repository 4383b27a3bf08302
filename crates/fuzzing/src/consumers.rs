//! A receiver's file of consumers. An input is tried as the whole file, and as what follows a true hash.

use rankcast_node::consumers::{Consumer, Position, decode_file};
use rankcast_topology::DeploymentId;

pub fn seeds() -> Vec<Vec<u8>> {
    let position = |(stream, next): (&str, u64)| Position {
        deployment: DeploymentId([7; 16]),
        stream: stream.into(),
        next,
        history: next - 1,
        acknowledged: next > 1,
    };
    let consumer = |name: &str| Consumer {
        taken: [("north".into(), Default::default())].into(),
        name: name.into(),
        owner: "user:0".into(),
        positions: [("s", 1), ("t", 2), ("Öst", u64::MAX)].map(position).into(),
        holder: Default::default(),
        holder_born: None,
        is_unsettled: false,
        interrupted: false,
        known_from: Default::default(),
        sent: [].into(),
        connected: false,
    };
    let file = serde_json::json!({ "consumers": (["a", "b"].map(consumer)) });
    vec![file.to_string().into()]
}

/// What it yields must be as a client could have stored it, or no call could resume or delete it.
pub fn run(data: &[u8]) {
    for consumers in [data, &hashed(data)].into_iter().filter_map(decode_file) {
        for Consumer { name, positions, .. } in consumers {
            assert!(
                !name.is_empty() && name == name.to_lowercase() && !name.contains(['/', ' ']),
                "{name:?}"
            );
            assert!(positions.iter().all(|position| position.next > 0 && !position.stream.is_empty()));
        }
    }
}

fn hashed(json: &[u8]) -> Vec<u8> {
    [format!("{}\n", blake3::hash(json)).as_bytes(), json].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seed_is_a_file_that_a_receiver_reads() {
        assert_eq!(decode_file(&hashed(&seeds()[0])).unwrap().len(), 2);
    }
}
