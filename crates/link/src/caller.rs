//! A link to a *caller*: a node that dials out, from an address that its neighbour must learn.
//!
//! A caller puts a label with its id on each handshake, knock and small pulse. Anyone can forge that, so it only picks the
//! link. The link moves when a handshake finishes, or a pulse opens that is later than all before it.

use std::net::SocketAddr;

use rankcast_topology::NodeId;

use crate::{Kind, runs};

const SLOT: [u8; 2] = [1, 5];
pub(crate) const LABEL_BYTES: usize = SLOT.len() + size_of::<u32>();

/// Who a labelled datagram claims to be from, and the datagram within.
pub fn unlabel(datagram: &[u8]) -> Option<(NodeId, &[u8])> {
    let (&node, within) = datagram.strip_prefix(&SLOT)?.split_first_chunk()?;
    Some((NodeId(u32::from_be_bytes(node)), within))
}

/// Labels a batch that starts or keeps a session, if datagrams of `most` bytes have room. Returns its segment size.
pub(crate) fn label(node: NodeId, batch: &mut Vec<u8>, segment: usize, most: usize) -> usize {
    let is_session = runs(batch, segment).next().is_some_and(|(kind, _)| kind == Kind::Session);
    if !is_session || segment + LABEL_BYTES > most {
        return segment;
    }
    *batch = batch.chunks(segment).flat_map(|it| [&SLOT[..], &node.0.to_be_bytes(), it].concat()).collect();
    segment + LABEL_BYTES
}

/// What the called end keeps.
#[derive(Default)]
pub(crate) struct Caller {
    /// Where the last labelled datagram came from, which proves nothing.
    pub claimed: Option<SocketAddr>,
    /// Where it has proved to be, until the driver takes that.
    pub proved: Option<SocketAddr>,
    /// The low bits of the number of this session's latest pulse.
    pub pulse: Option<u32>,
}

impl Caller {
    /// Takes a sealed pulse that has opened, and returns whether it is the latest. One that was held back opens too.
    pub fn is_latest(&mut self, sealed: &[u8]) -> bool {
        let Some(number) = crate::datagram::number_in(sealed) else { return false };
        let is_latest = self.pulse.is_none_or(|last| number.wrapping_sub(last).cast_signed() > 0);
        if is_latest {
            self.pulse = Some(number);
        }
        is_latest
    }
}
