//! A UDP socket with segmentation offload both ways, and no IP fragments.

use std::{
    collections::BTreeMap,
    io::{self, IoSlice, IoSliceMut},
    net::{SocketAddr, TcpListener, UdpSocket},
    os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd},
    sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
};

use nix::{
    errno::Errno,
    libc::sock_fprog,
    sys::socket::{
        ControlMessage, ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, sendmsg, setsockopt,
        sockopt::{AttachReusePortCbpf, ReceiveTimestamp, RxqOvfl, UdpGroSegment},
    },
    sys::time::{TimeVal, TimeValLike},
};
use rankcast_driver::Route;
use rankcast_topology::is_stand_in;
use rankcast_wire::Time;
use rustix::{
    net::{
        AddressFamily, SocketFlags, SocketType,
        sockopt::{self, Ipv4PathMtuDiscovery, Ipv6PathMtuDiscovery},
    },
    process::{Resource, getrlimit},
};

use super::{Steering, spill::Spill};
use crate::clock;

/// Asked of the kernel, which may cap it. Only what is queued takes memory.
const BUFFER_BYTES: usize = 64 << 20;
/// The most that receive offload puts together.
pub(crate) const READ_BYTES: usize = 1 << 16;

pub(crate) struct Socket {
    pub(crate) address: SocketAddr,
    /// The one sender that it reads, if it is a [branch](Socket::branch).
    pub(crate) only: Option<SocketAddr>,
    /// The smaller of the two buffers that the kernel granted.
    pub(crate) buffer_bytes: usize,
    pub(super) spill: Spill,
    udp: UdpSocket,
    /// Some devices and tunnels refuse segmentation, which shows only when it is tried.
    segments: AtomicBool,
    /// The kernel's count of what it has dropped, as last seen.
    dropped: AtomicU32,
}

/// Datagrams from one sender, end to end.
pub(crate) struct Batch<'a> {
    pub(crate) from: SocketAddr,
    pub(crate) bytes: &'a [u8],
    pub(crate) segment: usize,
    /// How many batches the kernel dropped before this one, from any sender and for any cause.
    pub(crate) dropped: u32,
    /// When the kernel got it.
    pub(crate) reached: Time,
}

impl Socket {
    /// The first socket at an address. It fails if any other has the address. For a stand-in, it takes a free port at
    /// whichever addresses the machine comes to have.
    pub(crate) fn bind(address: SocketAddr, nat: &BTreeMap<SocketAddr, SocketAddr>) -> io::Result<Self> {
        let inside = nat.get(&address).unwrap_or(&address);
        let any = if address.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" };
        Self::new(
            if is_stand_in(address) { UdpSocket::bind(any) } else { UdpSocket::bind(inside) }?,
            address,
            None,
        )
    }

    /// Makes this first socket the head of a group, and returns the others in it. Linux lets only the same user join.
    pub(super) fn steer(&self, steering: &Steering) -> io::Result<Vec<Self>> {
        let sibling = |_| {
            let udp = UdpSocket::from(unbound(self.address, SocketType::DGRAM)?);
            [&self.udp, &udp].into_iter().try_for_each(|udp| sockopt::set_socket_reuseport(udp, true))?;
            rustix::net::bind(&udp, &self.udp.local_addr()?)?;
            Self::new(udp, self.address, None)?.spare()
        };
        let others = (1..steering.readers.len()).map(sibling).collect::<io::Result<Vec<_>>>()?;
        if !others.is_empty() {
            let (len, filter) = (steering.program.len() as u16, steering.program.as_ptr().cast_mut());
            setsockopt(&self.udp, AttachReusePortCbpf, &sock_fprog { len, filter })?;
        }
        Ok(others)
    }

    /// A second socket at this address, which takes what `far` sends into a buffer of its own. It sends from `peer`, which
    /// differs if it dials out.
    pub(crate) fn branch(&self, far: SocketAddr, peer: SocketAddr) -> io::Result<Self> {
        let udp = UdpSocket::from(unbound(self.address, SocketType::DGRAM)?);
        let inside = self.udp.local_addr()?;
        // While the first socket refuses to share, no other process can take the port.
        sockopt::set_socket_reuseaddr(&self.udp, true)?;
        let bound = rustix::net::bind(&udp, &inside);
        sockopt::set_socket_reuseaddr(&self.udp, false)?;
        bound?;
        udp.connect(peer)?;
        Self::new(udp, self.address, Some(far))
    }

    /// A second socket at this address, which only sends. The kernel charges an interface's queue to the sender's
    /// buffer, so links that shared one would all stall behind the slowest.
    pub(crate) fn sender(&self) -> io::Result<Self> {
        if is_stand_in(self.address) {
            return Err(io::Error::other("it would tie a node that dials out to its present address"));
        }
        // It takes only what comes from its own address, which is nothing.
        let own = self.udp.local_addr()?;
        self.branch(own, own)?.spare()
    }

    /// Whether this branch still gets what `peer` sends. A node that dials out may have moved, at either end.
    pub(crate) fn hears(&self, peer: SocketAddr) -> bool {
        let has_stayed = || -> io::Result<bool> {
            let trial = UdpSocket::from(unbound(self.address, SocketType::DGRAM)?);
            trial.connect(peer)?;
            Ok(trial.local_addr()?.ip() == self.udp.local_addr()?.ip())
        };
        self.udp.peer_addr().is_ok_and(|connected| connected == peer)
            && (!is_stand_in(self.address) || has_stayed().unwrap_or(true))
    }

    /// Refuses a socket that the node can do without, so that half of the descriptors stay for other uses.
    fn spare(self) -> io::Result<Self> {
        let most = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 2;
        if self.udp.as_raw_fd() as u64 > most { Err(Errno::EMFILE.into()) } else { Ok(self) }
    }

    fn new(udp: UdpSocket, address: SocketAddr, only: Option<SocketAddr>) -> io::Result<Self> {
        udp.set_nonblocking(true)?;
        // Never fragment, and pay no heed to ICMP, which anyone can forge.
        match address {
            SocketAddr::V4(_) => sockopt::set_ip_mtu_discover(&udp, Ipv4PathMtuDiscovery::PROBE)?,
            SocketAddr::V6(_) => sockopt::set_ipv6_mtu_discover(&udp, Ipv6PathMtuDiscovery::PROBE)?,
        }
        setsockopt(&udp, UdpGroSegment, &true)?;
        setsockopt(&udp, RxqOvfl, &1)?;
        setsockopt(&udp, ReceiveTimestamp, &true)?;
        sockopt::set_socket_recv_buffer_size(&udp, BUFFER_BYTES)?;
        sockopt::set_socket_send_buffer_size(&udp, BUFFER_BYTES)?;
        // The kernel reports them doubled, to cover its own bookkeeping.
        let buffer_bytes =
            sockopt::socket_recv_buffer_size(&udp)?.min(sockopt::socket_send_buffer_size(&udp)?) / 2;
        let spill = Spill::default();
        Ok(Self { address, only, buffer_bytes, spill, udp, segments: true.into(), dropped: 0.into() })
    }

    /// Whether a link with these addresses can use it.
    pub(crate) fn serves(&self, Route { near, far }: Route) -> bool {
        self.address == near && self.only.is_none_or(|only| only == far)
    }

    /// The next batch, if one waits. `buffer` should hold [`READ_BYTES`].
    pub(crate) fn receive<'a>(&self, buffer: &'a mut [u8]) -> io::Result<Option<Batch<'a>>> {
        let (mut buffers, mut control) = ([IoSliceMut::new(buffer)], nix::cmsg_space!(i32, u32, TimeVal));
        let read = recvmsg::<SockaddrStorage>(
            self.udp.as_raw_fd(),
            &mut buffers,
            Some(&mut control),
            MsgFlags::empty(),
        );
        let read = match read {
            Err(Errno::EAGAIN) => return Ok(None),
            // A branch is told of ICMP errors, which anyone can forge.
            Err(_) if self.only.is_some() => return Ok(None),
            read => read?,
        };
        let (len, mut segment, mut dropped, mut stamp) = (read.bytes, read.bytes, 0, u64::MAX);
        for message in read.cmsgs()? {
            match message {
                ControlMessageOwned::UdpGroSegments(size) => segment = size as usize,
                ControlMessageOwned::RxqOvfl(total) => {
                    dropped = total.wrapping_sub(self.dropped.swap(total, Relaxed))
                }
                ControlMessageOwned::ScmTimestamp(wall) => stamp = wall.num_microseconds() as u64,
                _ => {}
            }
        }
        let from = read.address.as_ref().and_then(ip_address).ok_or(Errno::EAFNOSUPPORT)?;
        Ok(Some(Batch {
            from,
            bytes: &buffer[..len],
            segment: segment.max(1),
            dropped,
            reached: clock::recent(stamp),
        }))
    }

    /// Sends a batch.
    pub(crate) fn send(&self, to: SocketAddr, dscp: u8, batch: &[u8], segment: usize) -> Result<(), Errno> {
        let (tos, class, size) = (dscp << 2, i32::from(dscp << 2), segment as u16);
        let marking =
            if to.is_ipv4() { ControlMessage::Ipv4Tos(&tos) } else { ControlMessage::Ipv6TClass(&class) };
        let (control, to) = ([marking, ControlMessage::UdpGsoSegments(&size)], SockaddrStorage::from(to));
        let send = |bytes: &[u8], control: &[ControlMessage<'_>]| {
            sendmsg(self.udp.as_raw_fd(), &[IoSlice::new(bytes)], control, MsgFlags::empty(), Some(&to))
                .map(drop)
        };
        let singly = || batch.chunks(segment.max(1)).try_for_each(|datagram| send(datagram, &control[..1]));
        if batch.len() <= segment || !self.segments.load(Relaxed) {
            return singly();
        }
        match send(batch, &control) {
            // Datagrams that are too large give `EINVAL` too, and then the offload is not at fault.
            Err(Errno::EIO | Errno::EINVAL) => singly().inspect(|()| self.segments.store(false, Relaxed)),
            sent => sent,
        }
    }
}

/// Listens at an address that the machine does not have yet.
pub(crate) fn listen_ahead(address: SocketAddr) -> io::Result<TcpListener> {
    let tcp = unbound(address, SocketType::STREAM)?;
    // It holds for IPv6 too.
    sockopt::set_ip_freebind(&tcp, true)?;
    rustix::net::bind(&tcp, &address)?;
    // The kernel lowers this to its own limit.
    rustix::net::listen(&tcp, i32::MAX)?;
    Ok(tcp.into())
}

/// A socket for this address, which others may be using.
fn unbound(address: SocketAddr, kind: SocketType) -> io::Result<OwnedFd> {
    let family = if address.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let socket = rustix::net::socket_with(family, kind, SocketFlags::CLOEXEC, None)?;
    sockopt::set_socket_reuseaddr(&socket, true)?;
    Ok(socket)
}

fn ip_address(address: &SockaddrStorage) -> Option<SocketAddr> {
    address.as_sockaddr_in().map(|&v4| v4.into()).or(address.as_sockaddr_in6().map(|&v6| v6.into()))
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.udp.as_fd()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_says_when_it_reached_the_machine() {
        let udp = UdpSocket::bind("127.0.0.1:0").unwrap();
        let address = udp.local_addr().unwrap();
        let (socket, wait) = (Socket::new(udp, address, None).unwrap(), std::time::Duration::from_millis(20));
        // The kernel starts to stamp a little after it is first asked to.
        let stamped = (0..100).any(|_| {
            let sent = clock::now();
            socket.send(address, 0, b"hello", 5).unwrap();
            std::thread::sleep(wait);
            socket
                .receive(&mut [0; 16])
                .unwrap()
                .is_some_and(|batch| (sent..sent + wait).contains(&batch.reached))
        });
        assert!(stamped);
    }

    #[test]
    fn frames_reach_the_socket_of_their_streams_worker_and_all_else_the_first() {
        let mut placement = rankcast_driver::Placement::single();
        placement.streams[1..].fill(1);
        placement.streams[7] = 2;
        let steering = Steering::new(&placement, &[rankcast_topology::StreamId(3)]);
        assert_eq!(steering.readers, [0, 1, 2]);
        let bind = || UdpSocket::bind("127.0.0.1:0").unwrap();
        let (udp, neighbour, suspect) = (bind(), bind(), bind());
        let address = udp.local_addr().unwrap();
        let mut sockets = vec![Socket::new(udp, address, None).unwrap()];
        sockets.extend(sockets[0].steer(&steering).unwrap());
        let far = suspect.local_addr().unwrap();
        sockets.push(sockets[0].branch(far, far).unwrap());
        let _sender = sockets[0].sender().unwrap();
        let cases: [(_, &[u8], usize); _] = [
            (&neighbour, b"\0\0 a stream on worker 0", 0),
            (&neighbour, b"\0\x03 a busy stream", 1),
            (&neighbour, b"\0\xff the last stream", 1),
            (&neighbour, b"\0\x07", 2),
            (&neighbour, b"\x01\x07 no stream", 0),
            (&neighbour, b"\x40\x07 QUIC", 0),
            (&neighbour, b"\0", 0),
            (&suspect, b"\0\x07", 3),
        ];
        for (from, datagram, socket) in cases {
            from.send_to(datagram, address).unwrap();
            sockets[socket].udp.set_nonblocking(false).unwrap();
            sockets[socket].udp.set_read_timeout(Some(std::time::Duration::from_secs(10))).unwrap();
            assert_eq!(sockets[socket].receive(&mut [0; 64]).unwrap().unwrap().bytes, datagram);
        }
        assert_eq!(
            Socket::bind(address, &BTreeMap::new()).err().map(|error| error.kind()),
            Some(io::ErrorKind::AddrInUse)
        );
    }

    #[test]
    fn branches_take_their_senders_and_the_port_stays_exclusive() {
        let bind = || UdpSocket::bind("127.0.0.1:0").unwrap();
        let (udp, senders) = (bind(), [bind(), bind(), bind()]);
        let [a, b, c] = senders.each_ref().map(|sender| sender.local_addr().unwrap());
        let address = udp.local_addr().unwrap();
        let first = Socket::new(udp, address, None).unwrap();
        let branches = [a, b].map(|far| first.branch(far, far).unwrap());
        senders.iter().for_each(|sender| _ = sender.send_to(b"hello", address).unwrap());
        let from = |socket: &Socket| {
            socket.udp.set_nonblocking(false).unwrap();
            socket.udp.set_read_timeout(Some(std::time::Duration::from_secs(10))).unwrap();
            socket.receive(&mut [0; 16]).unwrap().unwrap().from
        };
        assert_eq!([&branches[0], &branches[1], &first].map(from), [a, b, c]);

        let other = rustix::net::socket(AddressFamily::INET, SocketType::DGRAM, None).unwrap();
        sockopt::set_socket_reuseaddr(&other, true).unwrap();
        assert_eq!(rustix::net::bind(&other, &address), Err(rustix::io::Errno::ADDRINUSE));
    }
}
