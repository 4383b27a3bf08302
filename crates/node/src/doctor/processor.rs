//! Whether this machine's processors can carry the node's share of the declared load.
//!
//! [The table of costs](rankcast_plan::cost) counts in Zen 5 cores. So this times work whose cost the table gives, on as many
//! threads as the node would run. Slow cores, a cgroup's quota and busy neighbours then all count for what they leave.

use std::{
    hint::black_box,
    thread::{self, available_parallelism},
    time::{Duration, Instant},
};

use rankcast_plan::{
    cost::Cost,
    report::{Needs, needs},
};
use rankcast_topology::{Hash, Role, SecretKey};

use super::{Finding, Verdict, finding};
use crate::{Folder, sizing};

/// How long one thread is timed, and then all of them. A cgroup's quota runs for 100 ms.
const TRIAL: Duration = Duration::from_millis(600);
/// A usual flight's generations, their packets, and each one's bytes.
const FLIGHT: (u64, usize, usize) = (4, 44, 1380);
/// A node with less than this many times what it needs is slow to work off a delay.
const MARGIN: f64 = 1.5;

/// What this machine can do for the node, in Zen 5 cores.
#[derive(Clone, Copy)]
struct Power {
    threads: usize,
    /// Whether the machine has cores that those threads leave idle.
    has_more_cores: bool,
    of_one: f64,
    of_all: f64,
}

pub(super) fn time(Folder { config, mesh, node, .. }: &Folder) -> Option<Finding> {
    let name = &mesh.nodes.get(node).filter(|node| node.role != Role::Monitor)?.name;
    let needs = needs(mesh).into_iter().find(|needs| needs.node == *name)?;
    let cores = available_parallelism().map_or(1, usize::from);
    let threads = sizing::place(mesh, *node, config.threads).workers.min(cores);
    let of_one = work();
    let of_all = if threads == 1 {
        of_one
    } else {
        thread::scope(|scope| {
            let started = (0..threads).filter_map(|_| thread::Builder::new().spawn_scoped(scope, work).ok());
            Vec::from_iter(started).into_iter().filter_map(|thread| thread.join().ok()).sum()
        })
    };
    Some(judge(&needs, Power { threads, has_more_cores: threads < cores, of_one, of_all }))
}

/// Checks, mixes and hashes flights as a relay does. Returns how many Zen 5 cores would have kept pace.
fn work() -> f64 {
    let (generations, packets, len) = FLIGHT;
    let noise = |bytes: usize| {
        let mut noise = vec![0; bytes];
        blake3::Hasher::new().finalize_xof().fill(&mut noise);
        noise
    };
    let (coefficients, inputs, mut output) =
        (noise(packets * packets), noise(packets * len), noise(packets * len));
    let (inputs, key, digest) =
        (Vec::from_iter(inputs.chunks(len)), SecretKey::from_seed(&[1; 32]), Hash([2; 32]));
    let (signature, key) = (key.sign(&digest), key.public());
    let each = Cost::VERIFY.nanos(1, 0) + Cost::OUTPUT.nanos(1, generations * output.len() as u64);
    let (start, mut nanos) = (Instant::now(), 0);
    while start.elapsed() < TRIAL {
        black_box(key.verifies(black_box(&digest), &signature));
        for _ in 0..generations {
            rankcast_codec::mix(&coefficients, &inputs, &mut output, len);
            black_box(blake3::hash(&output));
        }
        nanos += each;
    }
    Duration::from_nanos(nanos).div_duration_f64(start.elapsed())
}

fn judge(needs: &Needs, Power { threads, has_more_cores, of_one, of_all }: Power) -> Finding {
    let (usual, worst) = (needs.usual.cores, needs.after_a_death.cores);
    let death = needs.worst_death.as_ref().map(|relay| format!(", or {worst:.2} if {relay} dies"));
    let detail = format!(
        "the declared load needs {usual:.2} Zen 5 cores{}, and this machine gives the node {of_all:.2} on {threads} thread{}",
        death.unwrap_or_default(),
        if threads == 1 { "" } else { "s" },
    );
    let more = if has_more_cores { "Raise `threads` in node.toml" } else { "Add cores" };
    let (verdict, advice) = if of_all < usual {
        (Verdict::Fault, format!(". {more}, stop other programs, or lower the streams' rates"))
    } else if of_one < needs.busiest_thread {
        let stream =
            format!("One stream needs {:.2} of one thread, which gives {of_one:.2}", needs.busiest_thread);
        (Verdict::Fault, format!(". {stream}. Use faster cores, or split the stream"))
    } else if of_all < worst.max(MARGIN * usual) {
        (Verdict::Warning, format!(". That leaves little for a failure or for catching up. {more}"))
    } else {
        (Verdict::Good, String::new())
    };
    finding(verdict, "processors", detail + &advice)
}

#[cfg(test)]
mod tests {
    use rankcast_topology::Sample;

    use super::*;

    #[test]
    fn a_machine_fails_for_too_little_in_all_or_on_one_thread_and_is_warned_of_a_thin_margin() {
        let mut needs = needs(&Sample::new().stream("s", &["r"]).receiver("x", &["r"]).mesh()).remove(0);
        (needs.usual.cores, needs.after_a_death.cores, needs.busiest_thread) = (2.0, 4.0, 0.5);
        let verdict = |(of_one, of_all)| {
            judge(&needs, Power { threads: 8, has_more_cores: false, of_one, of_all }).verdict
        };
        assert_eq!(
            [(0.6, 1.9), (0.4, 9.0), (0.6, 3.9), (0.6, 4.1)].map(verdict),
            [Verdict::Fault, Verdict::Fault, Verdict::Warning, Verdict::Good]
        );
    }
}
