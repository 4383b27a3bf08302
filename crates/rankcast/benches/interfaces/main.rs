//! Times every interface, by default with batches of 100 B, 4 KB and 48 KB. `scripts/time-interfaces.sh` runs it.
//!
//!     cargo bench -p rankcast --bench interfaces -- [ceilings] [committing] [latency] [BYTES...]
//!
//! `PYTHON` names an interpreter that has the Python client, and `C_CLIENT` a build of `client.c`, to time those too.

mod ceilings;
mod committing;
mod latency;
mod stand_in;

use std::{
    io::{BufRead, BufReader},
    path::Path,
    process::{Child, Command, Stdio},
};

use hyper_util::rt::TokioIo;
use rankcast_client::proto::rankcast_client::RankcastClient;
use rustix::process::{Pid, Signal, kill_process};
use tokio::net::UnixStream;
use tonic::transport::{Channel, Endpoint};

/// As in the `rankcast` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// With this variable set, the program runs the node that it names, on a stand-in lane.
const STAND_IN: &str = "RANKCAST_STAND_IN";
const SIZES: [usize; 3] = [100, 4_000, 48_000];

fn rankcast(grid: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_rankcast"));
    command.current_dir(grid).args(arguments.split(' ')).env("RANKCAST_LOG", "error");
    command
}

/// A deployment whose stream declares this many batches a second.
fn new_grid(rate: u32) -> tempfile::TempDir {
    let grid = tempfile::tempdir().unwrap();
    assert!(rankcast(grid.path(), &format!("init . --rate {rate}")).output().unwrap().status.success());
    grid
}

/// A deployment's nodes, which stop when this is dropped.
struct Running(Child);

impl Running {
    fn up(grid: &Path, flags: &str) -> Self {
        let mut up = rankcast(grid, format!("up --node-log error {flags}").trim_end());
        let mut up = up.stdout(Stdio::piped()).spawn().unwrap();
        BufReader::new(up.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
        Self(up)
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        kill_process(Pid::from_child(&self.0), Signal::TERM).unwrap();
        assert!(self.0.wait().unwrap().success());
    }
}

/// A generated stub with its library's default settings.
async fn plain_stub(node: &Path) -> RankcastClient<Channel> {
    let socket = node.join("api.sock");
    let connect = tower::service_fn(move |_| {
        let socket = socket.clone();
        async { UnixStream::connect(socket).await.map(TokioIo::new) }
    });
    RankcastClient::new(
        Endpoint::from_static("http://localhost").connect_with_connector(connect).await.unwrap(),
    )
}

fn noise(size: usize) -> bytes::Bytes {
    let mut bytes = vec![0; size];
    getrandom::fill(&mut bytes).unwrap();
    bytes.into()
}

fn row(name: &str, cell: impl FnMut(usize) -> String) {
    let given: Vec<_> = std::env::args().filter_map(|argument| argument.parse().ok()).collect();
    let cells = if given.is_empty() { SIZES.into() } else { given }.into_iter().map(cell);
    println!("{name:32}{}", cells.map(|cell| format!("{cell:>16}")).collect::<String>());
}

fn main() {
    if let Some(node) = std::env::var_os(STAND_IN) {
        return rankcast_service::run(node.as_ref(), stand_in::hooks(".".as_ref())).unwrap();
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let tables: [(_, _, fn(&_)); _] = [
        (
            "ceilings",
            "batches a second through one interface, with no mesh behind it (worst of 3 runs)",
            ceilings::run,
        ),
        ("committing", "batches a second acknowledged by a real source (worst of 3 runs)", committing::run),
        (
            "latency",
            "µs from publishing to delivery on the idle mesh of `rankcast init` (p50, p99)",
            latency::run,
        ),
    ];
    let chosen: Vec<_> = std::env::args().filter(|it| tables.iter().any(|(name, ..)| name == it)).collect();
    for (name, title, run) in tables {
        if chosen.is_empty() || chosen.iter().any(|chosen| chosen == name) {
            println!("\n{name}: {title}");
            row("", |size| format!("{size} B"));
            run(&runtime);
        }
    }
}
