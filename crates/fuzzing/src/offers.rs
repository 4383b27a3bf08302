//! `Publish` calls to a real source, through its socket, with real keepers behind it.
//!
//! An input is a series of requests, each after its length. One with `open` starts a new call. The mesh
//! outlasts an input, so each gets publishers of its own.

use std::{
    collections::BTreeMap,
    iter,
    net::Ipv4Addr,
    process,
    sync::{
        LazyLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use hyper_util::rt::TokioIo;
use prost::Message;
use rankcast_client::{
    MAX_BATCH_BYTES,
    proto::{self, Offer, PublishRequest, outcome::Kind, rankcast_client::RankcastClient},
    transport::SOCKET_FILE,
};
use rankcast_node::{Config, Disk, Folder, Hooks, Node};
use rankcast_topology::Sample;
use rankcast_wire::disk::{self, MemoryDisk};
use tokio::{
    net::UnixStream,
    runtime::Runtime,
    time::{sleep, timeout},
};
use tonic::transport::{Channel, Endpoint};

type Source = RankcastClient<Channel>;
/// The number of each publisher's requests in the stream.
type Committed = BTreeMap<(String, u64), u64>;

/// Only a hang takes this long.
const PATIENCE: Duration = Duration::from_secs(60);

static SITE: LazyLock<Site> = LazyLock::new(Site::start);

struct Site {
    runtime: Runtime,
    source: Source,
    inputs: AtomicU64,
    _others: Vec<Node>,
}

#[derive(Default)]
struct InMemory(MemoryDisk);

impl Disk for InMemory {
    fn apply(&mut self, op: disk::Op) -> Result<disk::Outcome, String> {
        self.0.apply(disk::Request { token: 0, op }).result
    }
}

impl Site {
    /// The nodes' folders are gone once they run, so nothing is left behind.
    fn start() -> Self {
        let mut sample = Sample::new().stream("s", &["r"]).receiver("x", &["r"]);
        let [low, high, ..] = process::id().to_le_bytes();
        for (node, port) in sample.draft.nodes.iter_mut().zip(7000..) {
            node.address = Some((Ipv4Addr::new(127, 201, high, low), port).into());
        }
        let (root, mesh) = (tempfile::tempdir().expect("there is a folder for scratch"), sample.mesh());
        let hooks = || Hooks { disk: Some(Box::new(|_| Box::new(InMemory::default()))), ..Hooks::default() };
        let mut others = Vec::new();
        for name in mesh.nodes.values().map(|node| &node.name) {
            let path = root.path().join(name);
            Folder::create(&path, &Config::new(name), &Sample::key(name), &mesh).expect("it is new");
            if name == "s" {
                thread::spawn(move || {
                    rankcast_service::run(&path, hooks()).expect("the source runs");
                    // It has taken a signal that was meant for the process.
                    process::exit(1)
                });
            } else {
                let folder = Folder::open(path).expect("it was just made");
                others.push(rankcast_node::start(folder, hooks()).expect("its port is free"));
            }
        }
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().expect("it starts");
        let socket = root.path().join("s").join(SOCKET_FILE);
        let connector = tower::service_fn(move |_| {
            let socket = socket.clone();
            async { UnixStream::connect(socket).await.map(TokioIo::new) }
        });
        let source = runtime.block_on(async {
            let source =
                Source::new(Endpoint::from_static("http://localhost").connect_with_connector_lazy(connector));
            timeout(PATIENCE, answers(source.clone())).await.expect("the source starts");
            source
        });
        Self { runtime, source, inputs: AtomicU64::new(0), _others: others }
    }
}

/// Waits until the source is the writer, and its lane answers.
async fn answers(mut source: Source) {
    let publisher = proto::Publisher { stream: String::new(), id: "probe".into() };
    while source.get_last_request(publisher.clone()).await.is_err() {
        sleep(Duration::from_millis(10)).await;
    }
}

/// Each offer gets one outcome, in order. Only a sound one is committed, and under one number.
async fn call(source: &mut Source, requests: Vec<PublishRequest>, committed: &mut Committed) {
    let open = requests[0].open.as_ref().and_then(|open| open.publisher.clone());
    let offers: Vec<_> = requests.iter().flat_map(|request| request.offers.clone()).collect();
    let Ok(replies) = source.publish(tokio_stream::iter(requests)).await else { return };
    let (mut replies, mut outcomes) = (replies.into_inner(), Vec::new());
    while let Some(reply) = replies.message().await.expect("a call that has opened ends well") {
        outcomes.extend(reply.outcomes);
    }
    assert_eq!(outcomes.len(), offers.len());
    let id = open.expect("a call with no publisher is refused").id;
    for (offer, outcome) in offers.iter().zip(outcomes) {
        assert_eq!(offer.request, outcome.request);
        if let Some(Kind::Committed(proto::outcome::Committed { seq })) = outcome.kind {
            assert!(offer.request > 0 && (1..=MAX_BATCH_BYTES).contains(&offer.payload.len()));
            if let Some(seq) = seq {
                assert_eq!(*committed.entry((id.clone(), offer.request)).or_insert(seq), seq);
            }
        }
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let request = |id: Option<&str>, numbers: &[u64], size| {
        let publisher = |id: &str| Some(proto::Publisher { stream: "s".into(), id: id.into() });
        let offer = |&request| Offer {
            to: Vec::new(),
            request,
            payload: vec![0xee; size].into(),
            valid_for_ms: Some(5),
            made_us: Some(request),
        };
        let open = id.map(|id| proto::Open { publisher: publisher(id), instance: 1, ..Default::default() });
        PublishRequest { open, offers: numbers.iter().map(offer).collect() }.encode_length_delimited_to_vec()
    };
    let many: Vec<_> = (1..=300).collect();
    let calls = [
        vec![request(Some("p"), &[], 0), request(None, &[1, 2, 3], 4), request(None, &[4], 200)],
        vec![request(Some("p"), &[1, 2, 2, 1, 5, 3], 1), request(Some("p"), &[3, 4], 1)],
        vec![request(Some("p"), &[7, 8], 1), request(Some("q"), &[0, 1], 1), request(None, &[2], 0)],
        vec![request(Some("p"), &[u64::MAX - 1, u64::MAX, 1], 1), request(Some("p"), &[u64::MAX], 1)],
        vec![request(Some("p"), &[1], MAX_BATCH_BYTES), request(None, &[2], MAX_BATCH_BYTES + 1)],
        vec![request(Some("p"), &many, 1)],
    ];
    calls.map(|requests| requests.concat()).into()
}

pub fn run(mut data: &[u8]) {
    let input = SITE.inputs.fetch_add(1, Relaxed);
    let mut requests: Vec<_> =
        iter::from_fn(|| PublishRequest::decode_length_delimited(&mut data).ok()).collect();
    for publisher in requests.iter_mut().filter_map(|request| request.open.as_mut()?.publisher.as_mut()) {
        if !publisher.id.is_empty() {
            publisher.id += &format!("{input:08x}");
        }
    }
    let calls = async {
        let (mut source, mut committed) = (SITE.source.clone(), Committed::new());
        for requests in requests.chunk_by(|_, next| next.open.is_none()) {
            call(&mut source, requests.to_vec(), &mut committed).await;
        }
        answers(source).await;
    };
    SITE.runtime.block_on(async { timeout(PATIENCE, calls).await }).expect("the source answers");
}
