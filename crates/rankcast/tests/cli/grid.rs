//! A deployment from `rankcast init`, and its processes.

use std::{
    fs,
    io::{BufRead, BufReader, Seek, Write},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    process::{self, Child, Command, ExitStatus, Stdio},
    sync::atomic::{AtomicU8, Ordering},
    thread,
    time::{Duration, Instant},
};

use rankcast_client::{Endpoint, transport::ShortPath};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

/// Only a hang takes this long.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// What `rankcast init` makes.
pub const NODES: &str =
    "keeper-1 keeper-2 keeper-3 relay-1 relay-2 receiver-1 receiver-2 monitor source-1 standby-1";

const LOG: &str = "nodes.log";

pub struct Grid {
    /// A loopback address that no other test uses, so that ports stay free while a node is down.
    pub address: String,
    /// The build that commands and nodes are started with.
    pub binary: PathBuf,
    nodes: Vec<(String, Running)>,
    root: PathBuf,
    _scratch: TempDir,
}

/// A process that is killed when dropped.
pub struct Running(pub Child);

pub struct Finished {
    pub status: ExitStatus,
    pub out: Vec<u8>,
    pub err: String,
}

impl Grid {
    /// A deployment with nothing running, in a folder too deep for a socket address.
    pub fn new() -> Self {
        Self::with_rate(2000)
    }

    /// The same, with a declared rate. As in any new deployment, a standby takes over by itself.
    pub fn with_rate(rate: u32) -> Self {
        Self::init(rate, false)
    }

    /// For a test that is about which source writes, or about having none.
    pub fn with_manual_failover() -> Self {
        Self::init(2000, true)
    }

    pub fn running_with_manual_failover() -> Self {
        let mut grid = Self::with_manual_failover();
        grid.start_all();
        grid
    }

    fn init(rate: u32, is_manual: bool) -> Self {
        let grid = Self::empty();
        let failover = if is_manual { " --manual-failover" } else { "" };
        grid.ok(&format!("init .{failover} --rate {rate} --address {}", grid.address));
        grid
    }

    /// The folder alone.
    pub fn empty() -> Self {
        static GRIDS: AtomicU8 = AtomicU8::new(1);
        let [low, high, ..] = process::id().to_le_bytes();
        let address = format!("127.{}.{high}.{low}", GRIDS.fetch_add(1, Ordering::Relaxed));
        let scratch = tempfile::tempdir().unwrap();
        let root = scratch.path().join("a deep folder ".repeat(9));
        fs::create_dir(&root).unwrap();
        let binary = env!("CARGO_BIN_EXE_rankcast").into();
        Self { address, binary, nodes: Vec::new(), root, _scratch: scratch }
    }

    pub fn running() -> Self {
        let mut grid = Self::new();
        grid.start_all();
        grid
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.root.join(name)
    }

    pub fn endpoints<const N: usize>(&self, nodes: [&str; N]) -> [Endpoint; N] {
        nodes.map(|node| Endpoint::local(self.path(node)))
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    pub fn write(&self, name: &str, contents: impl AsRef<[u8]>) {
        fs::write(self.path(name), contents).unwrap();
    }

    /// Replaces the first `from` in a file.
    pub fn edit(&self, name: &str, from: &str, to: &str) {
        let text = self.read(name);
        assert!(text.contains(from), "{name} lacks {from}");
        self.write(name, text.replacen(from, to, 1));
    }

    pub fn start_all(&mut self) {
        self.start(NODES);
    }

    pub fn start(&mut self, nodes: &str) {
        for node in nodes.split(' ') {
            let log = fs::File::options().create(true).append(true).open(self.path(LOG)).unwrap();
            let child = self.command(&format!("node {node} --parent {}", process::id())).stderr(log).spawn();
            self.nodes.push((node.into(), Running(child.unwrap())));
        }
        for node in nodes.split(' ') {
            let socket = ShortPath::new(&self.path(node).join("api.sock")).unwrap();
            eventually(node, || std::os::unix::net::UnixStream::connect(&socket).is_ok());
        }
    }

    pub fn kill(&mut self, nodes: &str) {
        self.nodes.retain(|(name, _)| !nodes.split(' ').any(|node| node == name));
    }

    pub fn node(&self, node: &str) -> &Running {
        &self.nodes.iter().find(|(name, _)| name == node).unwrap().1
    }

    pub fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(&self.binary);
        command.current_dir(&self.root).args(arguments.split(' ')).stdin(Stdio::null());
        command
    }

    /// Starts a command whose output the test reads as it comes.
    pub fn spawn(&self, arguments: &str) -> Running {
        Running(self.command(arguments).stdout(Stdio::piped()).spawn().unwrap())
    }

    pub fn run(&self, arguments: &str, input: &[u8]) -> Finished {
        let [mut stdin, out, err] = [(); 3].map(|()| tempfile::NamedTempFile::new().unwrap());
        stdin.write_all(input).and_then(|()| stdin.rewind()).unwrap();
        let mut command = self.command(arguments);
        command.stdin(stdin.into_file()).stdout(out.reopen().unwrap()).stderr(err.reopen().unwrap());
        let status = Running(command.spawn().unwrap()).wait();
        Finished { status, out: fs::read(&out).unwrap(), err: fs::read_to_string(&err).unwrap() }
    }

    /// The output of a command that must succeed.
    #[track_caller]
    pub fn ok(&self, arguments: &str) -> String {
        String::from_utf8(self.pipe(arguments, b"")).unwrap()
    }

    #[track_caller]
    pub fn pipe(&self, arguments: &str, input: &[u8]) -> Vec<u8> {
        let Finished { status, out, err } = self.run(arguments, input);
        assert!(status.success(), "rankcast {arguments}: {err}");
        out
    }

    /// Runs a command that must fail, and name its cause.
    #[track_caller]
    pub fn fails(&self, arguments: &str, cause: &str) {
        let Finished { status, err, .. } = self.run(arguments, b"");
        assert!(matches!(status.code(), Some(1 | 2)), "rankcast {arguments}: {status}: {err}");
        assert!(err.contains(cause), "rankcast {arguments} should say {cause:?}: {err}");
    }

    /// Runs a command that must put a version in force, and say why that is not yet in effect.
    #[track_caller]
    pub fn is_not_in_effect(&self, arguments: &str, cause: &str) {
        let Finished { status, err, .. } = self.run(arguments, b"");
        assert_eq!(status.code(), Some(3), "rankcast {arguments}: {err}");
        assert!(err.contains(cause), "rankcast {arguments} should say {cause:?}: {err}");
    }

    /// Publishes each word as a batch.
    #[track_caller]
    pub fn publish(&self, words: &str) {
        let arguments = "publish source-1 --standby standby-1 --format lines --timeout 50s";
        self.pipe(arguments, words.replace(' ', "\n").as_bytes());
    }

    /// Checks that a receiver's stream starts with these words.
    #[track_caller]
    pub fn delivers(&self, receiver: &str, words: &str) {
        let count = words.split(' ').count();
        let lines = self.ok(&format!("subscribe {receiver} --from oldest --format lines --count {count}"));
        assert_eq!(lines.trim_end().replace('\n', " "), words);
    }
}

impl Drop for Grid {
    fn drop(&mut self) {
        if thread::panicking() {
            eprintln!("{}", fs::read_to_string(self.path(LOG)).unwrap_or_default());
        }
    }
}

impl Running {
    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }

    pub fn wait(&mut self) -> ExitStatus {
        eventually("the command's end", || self.0.try_wait().unwrap().is_some());
        self.0.wait().unwrap()
    }

    /// Reads the output up to a line that holds `wanted`.
    pub fn prints(&mut self, wanted: &str) {
        let mut lines = BufReader::with_capacity(1, self.0.stdout.as_mut().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().contains(wanted)), "no line held {wanted:?}");
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < PATIENCE, "gave up waiting for {what}");
        thread::sleep(Duration::from_millis(10));
    }
}

/// Copies a folder.
pub fn copy(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        let to = to.join(entry.file_name());
        if entry.path().is_dir() {
            copy(&entry.path(), &to);
        } else {
            fs::copy(entry.path(), &to).unwrap();
            // Git does not keep a key's mode.
            fs::set_permissions(to, fs::Permissions::from_mode(0o600)).unwrap();
        }
    }
}

/// Bytes that differ throughout.
pub fn noise(size: usize) -> Vec<u8> {
    let mut bytes = vec![0; size];
    getrandom::fill(&mut bytes).unwrap();
    bytes
}
