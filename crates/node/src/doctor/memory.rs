//! Whether there is memory for the store, which fills only when somebody falls behind.

use rankcast_topology::{Mesh, NodeId, Role};
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

use super::{Finding, Verdict, finding};
use crate::sizing::load;

/// What a node takes beside its store: itself, and its queues to one neighbour that is catching up.
const BESIDE_STORE: u64 = 60_000_000;

/// What this process may use, in bytes.
pub(super) struct Memory {
    /// The machine's, or the limit of its cgroup.
    total: u64,
    /// What other programs on the machine leave.
    available: u64,
}

impl Memory {
    pub fn here() -> Option<Self> {
        let (mut system, me) = (System::new().ok()?, sysinfo::get_current_pid().ok()?);
        system.refresh_memory();
        system.refresh_processes_specifics(
            ProcessesToUpdate::Some(&[me]),
            false,
            ProcessRefreshKind::nothing(),
        );
        let total =
            system.process(me)?.cgroup_limits().map_or(system.total_memory(), |cgroup| cgroup.total_memory);
        Some(Self { total, available: system.available_memory() })
    }

    /// Keepers and monitors have no store.
    pub fn judge(&self, mesh: &Mesh, node: NodeId) -> Option<Finding> {
        let load = load(mesh, node);
        if matches!(mesh.nodes[&node].role, Role::Keeper | Role::Monitor) || load == 0 {
            return None;
        }
        // No batch is held for more than twice the retention time, so a light load never fills the store.
        let store = (mesh.store_bytes(node) as u64).min(2 * mesh.retention.as_secs() * load);
        // Nodes with full stores of 100 and 400 MB took about a fifth more than the stores counted.
        let needed = store + store / 5 + BESIDE_STORE;
        let [store, needed_mb, total, available] =
            [store, needed, self.total, self.available].map(|bytes| bytes / 1_000_000);
        let needs = format!("with {store} MB in its store, the node takes about {needed_mb} MB");
        let fix = "Add memory, or lower its `store_mb` in the topology";
        let (verdict, detail) = if self.total < needed {
            let limit = format!("this machine or cgroup has {total} MB, so an outage could get it killed");
            (Verdict::Fault, format!("{needs}, but {limit}. {fix}"))
        } else if self.available < needed {
            (Verdict::Warning, format!("{needs}, but only {available} MB are available now. {fix}"))
        } else {
            (Verdict::Good, format!("{needs} of {total} MB"))
        };
        Some(finding(verdict, "memory", detail))
    }
}

#[cfg(test)]
mod tests {
    use rankcast_topology::Sample;

    use super::*;

    #[test]
    fn a_node_needs_what_its_store_can_come_to_hold() {
        let verdict = |name: &str, rate, store_mb, [total, available]: [u64; 2]| {
            let mut sample = Sample::new().stream("s", &["r"]).receiver("x", &["r"]);
            sample.draft.streams[0].rate = rate;
            sample.draft.nodes.iter_mut().for_each(|node| node.store_mb = store_mb);
            let (mesh, memory) = (sample.mesh(), Memory { total: total << 20, available: available << 20 });
            memory.judge(&mesh, mesh.node_named(name).unwrap()).map(|finding| finding.verdict)
        };
        assert_eq!(verdict("r", 2000, None, [256, 200]), Some(Verdict::Fault));
        assert_eq!(verdict("x", 2000, None, [1024, 200]), Some(Verdict::Warning));
        assert_eq!(verdict("r", 2000, Some(100), [256, 200]), Some(Verdict::Good));
        assert_eq!(verdict("r", 10, None, [256, 200]), Some(Verdict::Good));
        assert_eq!(verdict("s-k1", 2000, None, [256, 200]), None);
    }
}
