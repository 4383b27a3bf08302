//! Tries each link for real: its port, a handshake, and datagrams of its full MTU both ways.

use std::{io, net::SocketAddr, sync::Arc, thread::sleep, time::Duration};

use rankcast_link::{Event, FullSize, Keyring, Link, Terms};
use rankcast_topology::is_stand_in;

use super::{Finding, Verdict, finding};
use crate::{
    Error, Folder, clock, folder,
    net::{Batch, Outlet, READ_BYTES, Socket, advice},
    sizing,
    vm_generation::VmGeneration,
};

const PATIENCE: Duration = Duration::from_secs(3);
/// Three of a relay's beats.
const METERED_PATIENCE: Duration = Duration::from_secs(12);
/// On a slow link, the full datagrams each way that a handshake and a padded pulse take, with room for a loss.
const EXCHANGES: u32 = 8;
const STEP: Duration = Duration::from_micros(500);
const BOTH_WAYS: FullSize = FullSize { inbound: true, outbound: true };

struct Probe {
    link: Link,
    outlet: Outlet,
    refusal: Option<&'static str>,
}

pub(super) fn probe(folder: &Folder) -> Vec<Finding> {
    let Folder { mesh, node, .. } = folder;
    let keys = Keyring::default();
    keys.set([&folder.key].into_iter().chain(&folder::other_keys(&folder.path)));
    let (mut findings, mut sockets, mut probes) = (Vec::new(), Vec::new(), Vec::new());
    let subject = |terms: &Terms| format!("link {}", mesh.link_name(terms.link));
    for terms in Terms::all(mesh, *node) {
        let socket = find_or_bind(&mut sockets, terms.near, folder)
            .map_err(Error::listen(terms.near, subject(&terms)));
        match socket.and_then(|socket| Ok((socket, folder::random()?))) {
            Ok(_) if is_stand_in(terms.far) => {
                findings.push(finding(
                    Verdict::Good,
                    subject(&terms),
                    "its receiver dials out, so try it from there",
                ));
            }
            Ok((socket, seed)) => {
                let link = Link::new(clock::now(), terms, &keys, *seed);
                probes.push(Probe {
                    outlet: Outlet::new(&link, socket, Vec::new(), VmGeneration::now()),
                    link,
                    refusal: None,
                });
            }
            Err(error) => findings.push(finding(Verdict::Fault, subject(&terms), error)),
        }
    }
    findings.extend(sockets.first().map(|socket| buffers(socket, sizing::socket_buffer(mesh, *node))));
    run(&sockets, &mut probes);
    for mut probe in probes {
        let (verdict, detail) = probe.verdict();
        findings.push(finding(verdict, subject(probe.link.terms()), detail));
        probe.link.close(clock::now()).inspect(|farewell| probe.outlet.wire(farewell, farewell.len()));
    }
    findings
}

fn find_or_bind(
    sockets: &mut Vec<Arc<Socket>>,
    address: SocketAddr,
    folder: &Folder,
) -> io::Result<Arc<Socket>> {
    match sockets.iter().find(|socket| socket.address == address) {
        Some(socket) => Ok(socket.clone()),
        None => Ok(sockets.push_mut(Arc::new(Socket::bind(address, &folder.config.nat)?)).clone()),
    }
}

fn buffers(socket: &Socket, needed: usize) -> Finding {
    let granted = socket.buffer_bytes;
    match advice::buffers(granted, needed) {
        Some(advice) => finding(Verdict::Fault, "socket buffers", advice),
        None => finding(Verdict::Good, "socket buffers", format!("{granted} bytes, and {needed} are needed")),
    }
}

fn run(sockets: &[Arc<Socket>], probes: &mut [Probe]) {
    let slowest = probes.iter().map(|probe| probe.link.terms().full_exchange()).max().unwrap_or_default();
    let is_metered = probes.iter().any(|probe| probe.link.terms().metered);
    let patience = if is_metered { METERED_PATIENCE } else { PATIENCE };
    let (until, mut read, mut buffer) =
        (clock::now() + patience + EXCHANGES * slowest, vec![0; READ_BYTES], Vec::new());
    while clock::now() < until && probes.iter().any(|probe| probe.link.full_size() != BOTH_WAYS) {
        sleep(STEP);
        for socket in sockets {
            // A socket that cannot be read shows as a neighbour that does not answer.
            while clock::now() < until
                && let Ok(Some(batch)) = socket.receive(&mut read)
            {
                probes.iter_mut().for_each(|probe| probe.receive(socket, &batch));
            }
        }
        probes.iter_mut().for_each(|probe| probe.advance(&mut buffer));
    }
}

impl Probe {
    fn receive(&mut self, socket: &Socket, batch: &Batch<'_>) {
        if (self.link.terms().near, self.link.terms().far) == (socket.address, batch.from) {
            batch
                .bytes
                .chunks(batch.segment)
                .for_each(|datagram| _ = self.link.receive(clock::now(), batch.reached, datagram));
        }
    }

    fn advance(&mut self, buffer: &mut Vec<u8>) {
        let now = clock::now();
        self.link.advance(now);
        while let Some(segment) = self.link.transmit(now, buffer) {
            self.outlet.wire(buffer, segment);
        }
        while let Some(event) = self.link.event() {
            if let Event::Refused(cause) = event {
                self.refusal = Some(cause);
            }
        }
    }

    fn verdict(&self) -> (Verdict, String) {
        let Terms { far, mtu, .. } = self.link.terms();
        if self.link.full_size() == BOTH_WAYS {
            let round_trip = self.link.health().round_trip_us as f64 / 1e3;
            return (
                Verdict::Good,
                format!("{far} answers in {round_trip:.0} ms, and {mtu} bytes cross both ways"),
            );
        }
        match (self.outlet.take_errors(), self.refusal) {
            (Some((_, error)), _) => (Verdict::Fault, advice::send_error(error)),
            _ if self.link.is_up() => (Verdict::Fault, advice::narrow(*mtu)),
            (_, Some(cause)) => (Verdict::Fault, advice::refusal(cause)),
            _ => {
                let advice = "Start that node, or check the route and that the firewall passes UDP both ways";
                (Verdict::Warning, format!("{far} does not answer. {advice}"))
            }
        }
    }
}
