//! How a program that measures the nodes' code sees their work.

/// Watches the work of the nodes that it is [set on](crate::World::set_meter).
pub trait Meter: Sync {
    /// Must call `round` once. That is one round of a node's loop, with the simulated system calls that it makes.
    fn run(&self, round: &mut (dyn FnMut() + Send));

    /// In that round the node has done `count` of the things with this name, and they had so many `bytes` in all.
    fn count(&self, name: &'static str, count: usize, bytes: usize);
}
