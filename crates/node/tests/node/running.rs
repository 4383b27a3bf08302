use std::{
    io::IoSliceMut,
    net::{SocketAddr, UdpSocket},
    os::fd::AsRawFd,
    sync::mpsc,
    time::Duration,
};

use bytes::Bytes;
use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};
use rankcast_node::{Hooks, Shaper, Unavailable, Wire, now};
use rankcast_topology::{PlanKind, StreamId, draft};
use rankcast_wire::{
    Action, Counter, Event, Lane, Time,
    api::{Request, Start},
    disk::{self, Op, Outcome},
};

use crate::puppet::{Puppet, STREAM, Site, address, eventually};

#[test]
fn frames_and_messages_reach_their_lanes_with_any_number_of_threads() {
    for threads in [1, 3] {
        let site = Site::new();
        let [r, x] = ["r", "x"].map(|name| site.start(name, threads));
        let link = site.link("r--x");
        r.reaches(&x, Lane::Mesh, link);
        x.reaches(&r, STREAM, link);
        let frames: Vec<Bytes> =
            (0..60).map(|i| vec![i; if i < 50 { 1450 } else { i.into() }].into()).collect();
        r.act(STREAM, [Action::frames(link, frames.clone())]);
        x.wait(STREAM, "every frame", |seen| seen.frames.iter().map(|(_, frame)| frame).eq(&frames));
    }
}

#[test]
fn a_relay_under_n_minus_one_gets_every_frame() {
    let site = Site::with(|sample| sample.draft.plan = PlanKind::NMinusOne);
    let ([r, x], link) = (["r", "x"].map(|name| site.start(name, 3)), site.link("r--x"));
    x.reaches(&r, STREAM, link);
    let frames: Vec<Bytes> = (0..60).map(|i| vec![i; 1450].into()).collect();
    x.act(STREAM, [Action::frames(link, frames.clone())]);
    r.wait(STREAM, "every frame", |seen| seen.frames.iter().map(|(_, frame)| frame).eq(&frames));
}

#[test]
fn parallel_links_keep_apart() {
    let site = Site::with(|sample| {
        let (name, addresses) = ("microwave".into(), Some([address(), address()]));
        sample.draft.links.push(draft::Link { name, addresses, ..draft::Link::new("r", "x") });
    });
    let [r, x] = ["r", "x"].map(|name| site.start(name, 1));
    for link in [site.link("r--x"), site.link("microwave")] {
        r.reaches(&x, STREAM, link);
        r.act(STREAM, [Action::frames(link, vec![link.0.to_string().into()])]);
        x.wait(STREAM, "the frame", |seen| seen.frames.contains(&(link, link.0.to_string().into())));
    }
}

#[test]
fn a_neighbour_that_stops_and_starts_goes_down_and_up() {
    let site = Site::new();
    let ([r, x], link) = (["r", "x"].map(|name| site.start(name, 2)), site.link("r--x"));
    r.wait_link(STREAM, link, true);
    drop(x);
    r.wait_link(STREAM, link, false);
    r.reaches(&site.start("x", 1), STREAM, link);
}

#[test]
fn stray_datagrams_are_counted() {
    let site = Site::new();
    let r = site.start("r", 1);
    for from in [address(), site.address("y")] {
        let socket = UdpSocket::bind(from).unwrap();
        for junk in [&b""[..], b"\0", b"\0\0 a frame with no session", &[0xff; 9_000]] {
            socket.send_to(junk, site.address("r")).unwrap();
        }
    }
    eventually("every stray counted", || r.node.handle().counters()[Counter::Stray] == 8);
    r.reaches(&site.start("x", 1), STREAM, site.link("r--x"));
}

#[test]
fn datagrams_carry_the_links_dscp() {
    let site = Site::with(|sample| sample.draft.links.iter_mut().for_each(|link| link.dscp = 46));
    let socket = UdpSocket::bind(site.address("x")).unwrap();
    setsockopt(&socket, sockopt::IpRecvTos, &true).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
    let _r = site.start("r", 1);
    let (mut bytes, mut control) = ([0; 2_000], nix::cmsg_space!(u32));
    let mut buffers = [IoSliceMut::new(&mut bytes)];
    let got = recvmsg::<()>(socket.as_raw_fd(), &mut buffers, Some(&mut control), MsgFlags::empty()).unwrap();
    assert_eq!(got.cmsgs().unwrap().next(), Some(ControlMessageOwned::Ipv4Tos(46 << 2)));
}

/// Holds each batch for 2 ms, and drops those of large datagrams.
#[derive(Default)]
pub struct Narrow(Vec<(Time, Vec<u8>, usize)>);

impl Narrow {
    pub fn hooks() -> Hooks {
        Hooks { shaper: Some(Box::new(|_, _| Some(Box::new(Self::default())))), ..Hooks::default() }
    }
}

impl Shaper for Narrow {
    fn send(&mut self, now: Time, _: Duration, batch: &mut [u8], segment: usize, _: &mut Wire<'_>) {
        self.0.extend((segment <= 1_400).then(|| (now + Duration::from_millis(2), batch.into(), segment)));
    }

    fn release(&mut self, now: Time, wire: &mut Wire<'_>) {
        self.0.extract_if(.., |held| held.0 <= now).for_each(|(_, batch, segment)| wire(&batch, segment));
    }

    fn deadline(&self) -> Option<Time> {
        self.0.first().map(|held| held.0)
    }
}

#[test]
fn a_shaper_sees_everything_and_a_narrow_path_raises_an_alarm() {
    let site = Site::new();
    let (r, x, link) =
        (Puppet::start(site.folder("r"), Narrow::hooks()), site.start("x", 1), site.link("r--x"));
    r.reaches(&x, STREAM, link);
    r.act(STREAM, [1_450, 100].map(|len| Action::frames(link, vec![vec![0; len].into()])));
    x.wait(STREAM, "the small frame alone", |seen| {
        seen.frames.iter().map(|(_, frame)| frame.len()).eq([100])
    });
    eventually("the alarm", || site.events("x").contains(r#""kind":"path_mtu","detail":"link r--x: "#));
}

#[test]
fn disk_operations_are_answered_in_order_and_stay_in_the_folder() {
    let site = Site::new();
    let r = site.start("r", 1);
    let file = || "log-1".to_string();
    let ops = [
        Op::Append { file: file(), parts: vec!["ab".into(); 2_000] },
        Op::Sync { file: file() },
        Op::Read { file: file(), offset: 3_997, len: usize::MAX },
        Op::Replace { file: file(), bytes: "new".into() },
        Op::Append { file: file(), parts: vec![Bytes::new(), "er".into()] },
        Op::List { prefix: "log".into() },
        Op::Remove { file: file() },
        Op::Read { file: file(), offset: 0, len: 1 },
        Op::Read { file: "../node.key".into(), offset: 0, len: 1 },
    ];
    r.act(STREAM, ops.into_iter().zip(0..).map(|(op, token)| Action::Disk(disk::Request { token, op })));
    r.wait(STREAM, "every answer", |seen| seen.disk.len() == 9);
    let mut done = r.seen(STREAM, |seen| std::mem::take(&mut seen.disk));
    let (reads, others): (Vec<_>, Vec<_>) =
        done.iter().map(|done| done.token).partition(|token| [2, 7, 8].contains(token));
    assert_eq!((reads, others), (vec![2, 7, 8], vec![0, 1, 3, 4, 5, 6]));
    done.sort_by_key(|done| done.token);
    assert!(matches!(&done[2].result, Ok(Outcome::Read(bytes)) if bytes == "bab"));
    assert!(matches!(&done[5].result, Ok(Outcome::Listed(files)) if *files == [(file(), 5)]));
    assert!(done.iter().all(|done| done.result.is_ok() == (done.token < 7)), "{done:?}");
}

#[test]
fn appends_of_whole_blocks_and_of_odd_bytes_mix_in_one_file() {
    let site = Site::new();
    let r = site.start("r", 1);
    let (file, mut written, mut ops) = (|| "log-1".to_string(), Vec::new(), Vec::new());
    for lens in [&[1, 4095][..], &[3 << 20, 100, 3996], &[7], &[4096], &[4089], &[8192]] {
        let part = |&len: &usize| (0..len).map(|at| (at % 251 + len) as u8).collect::<Bytes>();
        let parts: Vec<_> = lens.iter().map(part).collect();
        written.extend(parts.concat());
        ops.extend([Op::Append { file: file(), parts }, Op::Sync { file: file() }]);
    }
    ops.push(Op::Read { file: file(), offset: 0, len: usize::MAX });
    r.act(STREAM, ops.into_iter().zip(0..).map(|(op, token)| Action::Disk(disk::Request { token, op })));
    r.wait(STREAM, "every answer", |seen| seen.disk.len() == 13);
    let done = r.seen(STREAM, |seen| std::mem::take(&mut seen.disk));
    assert!(done.iter().all(|done| done.result.is_ok()));
    assert!(done.iter().any(|done| matches!(&done.result, Ok(Outcome::Read(bytes)) if *bytes == written)));
}

#[test]
fn a_lane_ticks_at_its_start_and_never_before_its_deadline() {
    let site = Site::new();
    let (r, due) = (site.start("r", 2), now() + Duration::from_millis(30));
    r.wait(STREAM, "the first tick", |seen| seen.ticks.len() == 1);
    r.seen(STREAM, |seen| seen.deadline = Some(due));
    r.act(STREAM, []);
    r.wait(STREAM, "the second tick", |seen| seen.ticks.len() == 2 && seen.ticks[1] >= due);
}

#[test]
fn subscriptions_pass_on_credit_and_end_when_dropped_or_stopped() {
    let site = Site::new();
    let x = site.start("x", 1);
    let (handle, (answers, answered)) = (x.node.handle(), mpsc::channel());
    let subscribe = |stream| {
        let answers = answers.clone();
        handle.subscribe(StreamId(stream), Start::Now, 1, false, move |answer, _| {
            answers.send(answer).map_or(0, |()| 5)
        })
    };
    assert_eq!(subscribe(1).err(), Some(Unavailable::NoLane));
    let first = subscribe(0).unwrap();
    (0..1_000).for_each(|_| first.credit(1));
    drop(first);
    x.wait(STREAM, "credit, then the end", |seen| seen.credit == 1_005 && seen.unsubscribed);
    let _second = subscribe(0).unwrap();
    x.act(STREAM, []);
    x.node.stop();
    assert_eq!(subscribe(0).err(), Some(Unavailable::Stopped));
    drop(answers);
    assert_eq!(answered.iter().count(), 2, "and then every callback has been dropped");
}

#[test]
fn unanswered_requests_are_bounded() {
    let site = Site::new();
    let r = site.start("r", 1);
    let ask = || r.node.handle().request(STREAM, |ticket| Request::Takeover { ticket }, drop);
    assert_eq!((0..100_000).find_map(|_| ask().err()), Some(Unavailable::Busy));
}

#[test]
fn events_are_stamped_and_written_at_once() {
    let site = Site::new();
    let x = site.start("x", 1);
    x.act(Lane::Audit, [Action::Event(Event::Named { relay: "r".into(), proof: None })]);
    eventually("the event", || site.events("x").contains(r#","node":"x","event":"named","relay":"r""#));
}

/// Holds up the stream's thread until the result is dropped.
fn stall(node: &Puppet) -> mpsc::SyncSender<()> {
    let (resume, stall) = mpsc::sync_channel::<()>(0);
    node.node
        .handle()
        .request(STREAM, |ticket| Request::Status { ticket }, move |_| stall.iter().for_each(drop))
        .unwrap();
    // This returns once the stall has begun.
    resume.send(()).unwrap();
    resume
}

/// Whether the kernel holds nothing for any socket at an IPv4 address.
fn has_been_read(address: SocketAddr) -> bool {
    let SocketAddr::V4(address) = address else { panic!("{address}") };
    let local = format!("{:08X}:{:04X}", u32::from_ne_bytes(address.ip().octets()), address.port());
    let table = std::fs::read_to_string("/proc/net/udp").unwrap();
    let rows = table.lines().map(|row| Vec::from_iter(row.split_whitespace()));
    rows.filter(|row| row[1] == local).all(|row| row[4].ends_with(":00000000"))
}

#[test]
fn a_heavy_streams_worker_can_stall_for_longer_than_its_socket_lasts() {
    // So heavy that the largest buffer does not last.
    let site = Site::with(|sample| {
        sample.draft.streams[0].rate = 100_000;
        sample.draft.links.iter_mut().find(|link| link.ends == ["r", "x"]).unwrap().delay_ms = 2000.0;
    });
    let (x, r, link) = (site.start("x", 2), site.start("r", 1), site.link("r--x"));
    r.reaches(&x, STREAM, link);
    let frames = Vec::from_iter((0..12_000_u32).map(|i| Bytes::from(i.to_le_bytes().repeat(350))));
    let (early, late) = frames.split_at(11_960);
    let stalled = stall(&x);
    for frames in early.chunks(184) {
        r.act(STREAM, [Action::frames(link, frames.to_vec())]);
        eventually("an empty socket", || has_been_read(site.address("x")));
    }
    r.act(STREAM, [Action::frames(link, late.to_vec())]);
    drop(stalled);
    x.wait(STREAM, "every frame, in order", |seen| seen.frames.iter().map(|(_, frame)| frame).eq(&frames));
}

/// Has `overwhelm` make a receiver drop frames, which it is given the means to send.
fn own_drops_are_counted(counter: Counter, overwhelm: impl Fn(&Puppet, &dyn Fn(usize))) {
    for threads in [1, 2] {
        // Nothing is sent, and so nothing dropped, once the session has ended. On a link that is declared this long, it
        // outlasts a stall and 8 s of a busy machine.
        let site = Site::with(|sample| {
            let link = sample.draft.links.iter_mut().find(|link| link.ends == ["r", "x"]).unwrap();
            link.delay_ms = 2000.0;
        });
        let (x, r, link) = (site.start("x", threads), site.start("r", 1), site.link("r--x"));
        r.reaches(&x, STREAM, link);
        let send = |frames| r.act(STREAM, [Action::frames(link, vec![vec![0; 1_400].into(); frames])]);
        overwhelm(&x, &send);
        let until = now() + Duration::from_millis(600);
        eventually("the count", || {
            send(1);
            now() > until && x.node.handle().counters()[counter] > 0
        });
        assert_eq!(x.node.handle().links()[0].2.lost, 0);
    }
}

#[test]
fn what_a_stalled_node_drops_is_counted_and_not_blamed_on_the_link() {
    own_drops_are_counted(Counter::Overflowed, |x, send| {
        let _stalled = stall(x);
        // More than the largest socket buffer. The kernel tells of its drops only after the stall.
        (0..100).for_each(|_| send(1_000));
    });
}

#[test]
fn what_a_slow_node_sheds_is_counted_and_not_blamed_on_the_link() {
    own_drops_are_counted(Counter::FramesShed, |x, send| {
        x.seen(STREAM, |seen| seen.labour = Some(Duration::from_millis(20)));
        // No fixed number fills the backlog, as a busy machine drops any share of them at the socket.
        eventually("a full backlog", || {
            send(1_000);
            x.node.handle().counters()[Counter::FramesShed] > 0
        });
        x.seen(STREAM, |seen| seen.labour = None);
    });
}

#[test]
fn links_work_over_ipv6_where_the_machine_has_it() {
    let Ok(sockets) = [(); 2].map(|()| UdpSocket::bind("[::1]:0")).into_iter().collect::<Result<Vec<_>, _>>()
    else {
        return eprintln!("skipped: no IPv6 loopback");
    };
    let addresses = Some([0, 1].map(|end| sockets[end].local_addr().unwrap()));
    drop(sockets);
    let site = Site::with(|sample| sample.draft.links.last_mut().unwrap().addresses = addresses);
    let ([r, y], link) = (["r", "y"].map(|name| site.start(name, 1)), site.link("r--y"));
    r.reaches(&y, STREAM, link);
    r.act(STREAM, [Action::frames(link, vec![vec![0; 1_430].into(); 45])]);
    y.wait(STREAM, "every frame", |seen| seen.frames.len() == 45);
}

#[test]
fn sends_that_fail_are_counted_and_raise_one_alarm() {
    // The kernel refuses loopback's broadcast address to a socket that has not asked for it.
    let site = Site::with(|sample| {
        let node = sample.draft.nodes.iter_mut().find(|node| node.name == "x").unwrap();
        node.address = Some(([127, 255, 255, 255], address().port()).into());
    });
    let r = site.start("r", 1);
    eventually("failed sends", || r.node.handle().counters()[Counter::SendErrors] >= 3);
    let alarms = || site.events("r").matches(r#""kind":"send_error","detail":"link r--x: "#).count();
    eventually("the alarm", || alarms() > 0);
    assert_eq!(alarms(), 1);
    r.reaches(&site.start("y", 1), STREAM, site.link("r--y"));
}

#[test]
fn a_cap_on_socket_buffers_raises_an_alarm() {
    // This rate needs all of the 64 MiB that a node asks for.
    let site = Site::with(|sample| sample.draft.streams[0].rate = 1_000_000);
    let cap =
        |name| std::fs::read_to_string(format!("/proc/sys/net/core/{name}")).unwrap().trim().parse::<u64>();
    let capped = ["rmem_max", "wmem_max"].into_iter().any(|name| cap(name).unwrap() < 64 << 20);
    drop(site.start("r", 1));
    assert_eq!(site.events("r").contains(r#""kind":"socket_buffer""#), capped);
}
