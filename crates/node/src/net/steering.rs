//! Has the kernel put each stream's frames into a socket of the worker that runs it.
//!
//! The sockets at one address are an `SO_REUSEPORT` group. A classic BPF program picks one by a datagram's first two bytes,
//! which in a frame are its stream's id. Everything else goes to the first socket, which worker 0 reads.

use nix::libc::{BPF_ABS, BPF_H, BPF_JEQ, BPF_JGT, BPF_JMP, BPF_K, BPF_LD, BPF_RET, sock_filter};
use rankcast_driver::Placement;
use rankcast_topology::StreamId;
use rankcast_wire::Lane;

/// Each is polled in every round of its worker, at each of the node's addresses.
const MOST_OWN_SOCKETS: usize = 8;

pub(crate) struct Steering {
    /// The worker that reads each socket, in the order in which they join the group.
    pub(crate) readers: Vec<usize>,
    pub(super) program: Vec<sock_filter>,
}

impl Steering {
    /// The kernel caps each socket's buffer, so the `busy` streams get one each, and ride out a longer pause.
    pub(crate) fn new(placement: &Placement, busy: &[StreamId]) -> Self {
        let op = |code: u32, k: usize, skipped_if_false| sock_filter {
            code: code as u16,
            jt: 0,
            jf: skipped_if_false,
            k: k as u32,
        };
        let choose =
            |test, slot, socket| [op(BPF_JMP | test | BPF_K, slot, 1), op(BPF_RET | BPF_K, socket, 0)];
        let busy = &busy[..busy.len().min(MOST_OWN_SOCKETS)];
        let others = (0..=u8::MAX).map(StreamId).filter(|stream| !busy.contains(stream));
        let (mut readers, mut program) = (vec![0], vec![op(BPF_LD | BPF_H | BPF_ABS, 0, 0)]);
        program.extend(choose(BPF_JGT, u8::MAX.into(), 0));
        for stream in busy.iter().copied().chain(others) {
            let worker = placement.worker(Lane::Stream(stream));
            let shared = readers.iter().position(|&it| it == worker).filter(|_| !busy.contains(&stream));
            let socket = shared.unwrap_or(readers.len());
            readers.extend(shared.is_none().then_some(worker));
            if socket != 0 {
                program.extend(choose(BPF_JEQ, stream.0.into(), socket));
            }
        }
        program.push(op(BPF_RET | BPF_K, 0, 0));
        Self { readers, program }
    }
}
