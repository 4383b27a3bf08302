//! A worker's ends of the links that are up.

use std::{
    cell::RefCell,
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use rankcast_link::{Channel, LaneGauge, MAX_BATCH_BYTES, Throttle};
use rankcast_topology::{LinkId, StreamId};
use rankcast_wire::{Counter, Lane, Time, Topic, earliest, flow::Priority};

use crate::{Class, Host, LinkMail, Mail, Message, Route, Run, Work, mail::Up};

/// After a pause this long in a worker's frames, their link may have gone over to the slow watch of an idle one.
const PAUSE: Duration = Duration::from_millis(500);

thread_local! {
    /// Where frames are sealed. A simulator's thousands of workers share one.
    static BUFFER: RefCell<Box<[u8; MAX_BATCH_BYTES]>> =
        RefCell::new(vec![0; MAX_BATCH_BYTES].try_into().expect("it has that length"));
}

pub(crate) struct Ports<O> {
    up: BTreeMap<LinkId, Box<Port<O>>>,
    routes: BTreeMap<Route, LinkId>,
    /// The ports that hold frames, each with when it next lets some go.
    timers: Vec<(Time, LinkId)>,
    /// When any port's `own_drops` last rose.
    pub dropped_at: Option<Time>,
}

struct Port<O> {
    link: Up<O>,
    channel: Channel,
    gauges: BTreeMap<Lane, Arc<LaneGauge>>,
    /// For the streams that the neighbour has granted credit for.
    throttles: BTreeMap<StreamId, Throttle>,
    /// The messages that wait behind those, each with when it came.
    trailing: Vec<(Time, StreamId, Message)>,
    waiting: VecDeque<Waiting>,
    /// When frames last came or went.
    used: Time,
    /// What this node had dropped of the link's datagrams, when frames last came.
    own_drops: u64,
}

/// Frames that wait out a [`Host::lead`].
struct Waiting {
    due: Time,
    lead: Duration,
    lane: Lane,
    frames: Vec<Bytes>,
}

impl<O> Ports<O> {
    pub fn new() -> Self {
        Self { up: BTreeMap::new(), routes: BTreeMap::new(), timers: Vec::new(), dropped_at: None }
    }

    pub fn up(&mut self, id: LinkId, link: Up<O>) {
        self.routes.insert(link.route, id);
        let channel = Channel::new(link.session.clone(), link.gate.clone());
        self.up.insert(
            id,
            Box::new(Port {
                used: link.since,
                own_drops: link.gate.excusable(),
                link,
                channel,
                gauges: BTreeMap::new(),
                throttles: BTreeMap::new(),
                trailing: Vec::new(),
                waiting: VecDeque::new(),
            }),
        );
    }

    /// Returns whether it was up.
    pub fn down(&mut self, link: LinkId) -> bool {
        self.timers.retain(|&(_, other)| other != link);
        self.up.remove(&link).inspect(|port| _ = self.routes.remove(&port.link.route)).is_some()
    }

    pub fn is_up(&self, link: LinkId) -> bool {
        self.up.contains_key(&link)
    }

    /// The link on a route, unless its session has ended, of which the news may still be in the mail.
    pub fn in_session(&self, route: Route) -> Option<LinkId> {
        let link = *self.routes.get(&route)?;
        (!self.up.get(&link)?.link.session.has_ended()).then_some(link)
    }

    /// What a lane can read of a link, if it is up.
    pub fn gauge(&mut self, link: LinkId, lane: Lane) -> Option<&Arc<LaneGauge>> {
        let Port { gauges, link, .. } = &mut **self.up.get_mut(&link)?;
        Some(gauges.entry(lane).or_insert_with(|| LaneGauge::new(link.gate.clone(), lane)))
    }

    pub fn note_arrival(&self, link: LinkId, reached: Time, read: &[u8], segment: usize) {
        self.up.get(&link).inspect(|port| port.link.gate.note_arrival(reached, read, segment));
    }

    pub fn links(&self) -> Vec<LinkId> {
        self.up.keys().copied().collect()
    }

    pub fn excuse_loss(&self, link: LinkId, datagrams: u64) {
        self.up.get(&link).inspect(|port| port.link.gate.excuse_loss(datagrams));
    }

    /// Grants credit for a run that has left a socket with `room` for so many bytes of its stream.
    pub fn grant(&mut self, stream: StreamId, run: &Run, room: usize, host: &mut dyn Host<O>) {
        if let Some(port) = self.up.get_mut(&run.link).filter(|port| port.link.since <= run.began)
            && let Some(read) = run.reads.last()
            && let Some(mut datagram) =
                port.channel.grant(host.now(), stream, (&read.bytes, run.segment, run.reached), room)
        {
            let len = datagram.len();
            host.send(&port.link.outlet, Duration::ZERO, &mut datagram, len);
        }
    }

    /// The frames in a run, unless it is of no session that is up.
    pub fn open(&mut self, lane: Lane, run: Run, host: &mut dyn Host<O>) -> Option<Vec<Bytes>> {
        let port = self.up.get_mut(&run.link).filter(|port| port.link.since <= run.began)?;
        let (now, mut frames) = (host.now(), Vec::with_capacity(run.count() as usize));
        for read in run.reads {
            host.spend(Work::Seal, read.bytes.len().div_ceil(run.segment), read.bytes.len());
            port.channel.open_in_place(now, lane, read.bytes, run.segment, &mut frames);
        }
        // An empty one only asks for credit.
        frames.retain(|frame| !frame.is_empty());
        if std::mem::replace(&mut port.own_drops, port.link.gate.excusable()) < port.own_drops {
            self.dropped_at = Some(now);
        }
        if !frames.is_empty() {
            port.note_use(run.link, now, host);
        }
        Some(frames)
    }

    pub fn send(
        &mut self,
        link: LinkId,
        lane: Lane,
        priority: Priority,
        frames: Vec<Bytes>,
        host: &mut dyn Host<O>,
    ) {
        let Some(port) = self.up.get_mut(&link) else { return };
        let now = host.now();
        if let Some(frames) = port.link.gate.offer(now, lane, priority, frames) {
            match lane {
                Lane::Stream(stream) if port.link.session.account(stream).1.is_some() => {
                    port.throttles.entry(stream).or_default().offer(frames, now);
                }
                _ => {
                    let lead = host.lead(&port.link.outlet);
                    port.waiting.push_back(Waiting { due: now + lead, lead, lane, frames });
                }
            }
        }
        port.note_use(link, now, host);
        self.timers.retain(|&(_, other)| other != link);
        self.timers.extend(port.release(now, host).map(|at| (at, link)));
    }

    /// Keeps a heartbeat behind the frames that wait for credit, since its lateness is how the neighbour learns of that queue.
    /// Any other message is handed back.
    pub fn trail(&mut self, message: Message, now: Time) -> Option<Message> {
        if let (Topic::Head, Lane::Stream(stream)) = (message.topic, message.lane)
            && let Some(port) = self.up.get_mut(&message.link)
            && port.throttles.get(&stream).is_some_and(|throttle| throttle.held_since().is_some())
        {
            port.trailing.push((now, stream, message));
            return None;
        }
        Some(message)
    }

    /// Sends the frames whose time has come.
    pub fn release(&mut self, host: &mut dyn Host<O>) {
        if self.timers.is_empty() {
            return;
        }
        let mut now = host.now();
        self.timers.retain_mut(|(at, link)| {
            let Some(port) = (*at <= now).then(|| self.up.get_mut(link)).flatten() else { return true };
            let next = port.release(now, host);
            // One flight's copies fall due microseconds apart.
            now = host.now();
            next.map(|next| *at = next).is_some()
        });
    }

    pub fn deadline(&self) -> Option<Time> {
        self.timers.iter().map(|&(at, _)| at).min()
    }
}

impl<O> Port<O> {
    fn note_use(&mut self, link: LinkId, now: Time, host: &mut dyn Host<O>) {
        if now.since(std::mem::replace(&mut self.used, now)) > PAUSE {
            host.post(0, Mail::Links(LinkMail::Busy(link)));
        }
    }

    fn seal(&mut self, waited: Duration, lane: Lane, frames: &[Bytes], host: &mut dyn Host<O>) {
        BUFFER.with_borrow_mut(|buffer| {
            self.channel.seal(lane, frames, buffer, |batch, segment| {
                host.spend(Work::Seal, batch.len().div_ceil(segment), batch.len());
                host.send(&self.link.outlet, waited, batch, segment);
            });
        });
    }

    fn spend_credit(&mut self, now: Time, host: &mut dyn Host<O>) {
        for (&stream, throttle) in self.throttles.iter_mut().filter(|(_, it)| it.deadline().is_some()) {
            let (lane, lead) = (Lane::Stream(stream), host.lead(&self.link.outlet));
            let (sealed, grant) = self.link.session.account(stream);
            let mut unsealed: usize =
                self.waiting.iter().filter(|it| it.lane == lane).map(|it| it.frames.len()).sum();
            while let Some(frames) = throttle.release(sealed.wrapping_add(unsealed as u32), grant, now) {
                unsealed += frames.len();
                self.waiting.push_back(Waiting { due: now + lead, lead, lane, frames });
            }
            let held_since = throttle.held_since().unwrap_or(Time::NEVER);
            for (.., message) in
                self.trailing.extract_if(.., |(came, of, _)| *of == stream && *came < held_since)
            {
                let len = message.bytes.len();
                let passed = host.offer(0, Mail::Links(LinkMail::Send(message)), Class::Messages, len);
                host.count(Counter::MessagesDropped, (!passed).into());
            }
        }
    }

    /// Sends what may go by `now`, and returns when more may.
    fn release(&mut self, now: Time, host: &mut dyn Host<O>) -> Option<Time> {
        self.spend_credit(now, host);
        while let Some(Waiting { lead, lane, frames, .. }) = self.waiting.pop_front_if(|next| next.due <= now)
        {
            self.seal(lead, lane, &frames, host);
        }
        while let Some((lane, frames)) = self.link.gate.release(now) {
            self.seal(Duration::ZERO, lane, &frames, host);
        }
        let throttled = self.throttles.values().filter_map(Throttle::deadline).min();
        earliest([throttled, self.waiting.front().map(|next| next.due), self.link.gate.deadline()])
    }
}
