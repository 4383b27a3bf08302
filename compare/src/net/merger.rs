//! Joins lone UDP packets of one flow that are due together, so that they cost the emulator one write.
//!
//! The far kernel cuts them apart again for a socket that has not asked for bundles.

use std::ops::Range;

use tun_rs::{VIRTIO_NET_HDR_GSO_UDP_L4, VIRTIO_NET_HDR_LEN, VirtioNetHdr};

use super::segments::{NOT_A_BUNDLE, UDP_HEADER, mend_headers};

/// The virtio flag of a packet whose checksum is left to the card.
const NEEDS_CHECKSUM: u8 = 1;
const UDP: u8 = 17;
const IP_AT: usize = VIRTIO_NET_HDR_LEN;
const HEADERS: usize = 20 + UDP_HEADER;
const PAYLOAD_AT: usize = IP_AT + HEADERS;
/// The two addresses and the two ports.
const FLOW: Range<usize> = IP_AT + 12..IP_AT + 24;
/// So many full packets stay within 64 KB.
const MOST_PACKETS: usize = 40;

pub struct Merger<'a> {
    run: &'a mut Vec<u8>,
    stride: usize,
}

impl<'a> Merger<'a> {
    pub fn new(run: &'a mut Vec<u8>) -> Option<Self> {
        is_lone_udp(run).then(|| Self { stride: run.len() - PAYLOAD_AT, run })
    }

    /// Returns whether it fits. Only a bundle's last packet may be shorter than its first.
    pub fn take(&mut self, next: &[u8]) -> bool {
        let held = self.run.len() - PAYLOAD_AT;
        let fits = is_lone_udp(next)
            && next[FLOW] == self.run[FLOW]
            && held.is_multiple_of(self.stride)
            && held / self.stride < MOST_PACKETS
            && next.len() - PAYLOAD_AT <= self.stride;
        if fits {
            self.run.extend_from_slice(&next[PAYLOAD_AT..]);
        }
        fits
    }

    pub fn finish(self) {
        if self.run.len() > PAYLOAD_AT + self.stride {
            let virtio = VirtioNetHdr {
                gso_type: VIRTIO_NET_HDR_GSO_UDP_L4,
                gso_size: self.stride as u16,
                hdr_len: HEADERS as u16,
                ..VirtioNetHdr::decode(self.run).expect("it has a header")
            };
            virtio.encode(self.run).expect("there is room for the header");
            mend_headers(&mut self.run[IP_AT..], &virtio, 0, true);
        }
    }
}

/// An IP fragment has no checksum left to fill in.
fn is_lone_udp(run: &[u8]) -> bool {
    run.len() > PAYLOAD_AT && run[..2] == [NEEDS_CHECKSUM, NOT_A_BUNDLE] && run[IP_AT + 9] == UDP
}
