//! The TCP ports: the console's TLS and login, and what strangers can hold.

use std::{
    io::{Read, Write},
    net::TcpStream,
    sync::Arc,
};

use rustls::{
    ClientConfig, ClientConnection, RootCertStore, StreamOwned,
    crypto::aws_lc_rs,
    pki_types::{CertificateDer, pem::PemObject},
};

use crate::{
    access::authority,
    grid::{Grid, PATIENCE, eventually},
};

/// `operator:correct horse battery`, and the same with one letter less.
const LOGIN: &str = "b3BlcmF0b3I6Y29ycmVjdCBob3JzZSBiYXR0ZXJ5";
const WRONG_LOGIN: &str = "b3BlcmF0b3I6Y29ycmVjdCBob3JzZSBiYXR0ZXI=";
const CONSOLE: u16 = 17_470;
const API: u16 = 17_471;
const METRICS: u16 = 17_472;

fn grid() -> Grid {
    let grid = Grid::new();
    let at = &grid.address;
    authority(&grid, "ours", &[("node", at), ("desk", "desk.grid.test")]);
    grid.write("password", "correct horse battery\r\n");
    let files = "certificate = '../node.pem'\nkey = '../node.key'";
    let config = format!(
        "name = 'monitor'\nmetrics = '{at}:{METRICS}'\n\
         [api]\noperate = ['cert:desk.grid.test']\n\
         [api.tls]\nlisten = '{at}:{API}'\n{files}\nclient_ca = '../ours.pem'\n\
         [console]\nlisten = '{at}:{CONSOLE}'\n\
         [console.remote]\n{files}\nuser = 'operator'\npassword_file = '../password'\n"
    );
    grid.write("monitor/node.toml", config);
    grid
}

fn connect(grid: &Grid, port: u16) -> TcpStream {
    let stream = TcpStream::connect((&*grid.address, port)).unwrap();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    stream
}

fn console(grid: &Grid) -> StreamOwned<ClientConnection, TcpStream> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(grid.path("ours.pem")).unwrap()).unwrap();
    let config = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    let tls = ClientConnection::new(Arc::new(config), grid.address.clone().try_into().unwrap()).unwrap();
    StreamOwned::new(tls, connect(grid, CONSOLE))
}

/// The head of the answer, or as much as came of it.
fn ask(stream: &mut (impl Read + Write), path: &str, login: Option<&str>) -> String {
    let login = login.map(|login| format!("Authorization: Basic {login}\r\n")).unwrap_or_default();
    stream.write_all(format!("HEAD {path} HTTP/1.1\r\nHost: localhost\r\n{login}\r\n").as_bytes()).unwrap();
    let (mut head, mut byte) = (String::new(), [0]);
    while !head.ends_with("\r\n\r\n") && stream.read_exact(&mut byte).is_ok() {
        head.push(byte[0].into());
    }
    head
}

#[test]
fn a_remote_console_shows_nothing_without_tls_and_the_login() {
    let mut grid = grid();
    grid.edit("password", "correct horse", "short");
    grid.fails("node monitor", "16 characters");
    grid.edit("password", "short", "correct horse");
    grid.start("monitor");
    for path in ["/", "/status.json", "/map.json", "/proofs/relay-1", "/nothing"] {
        for login in [None, Some(WRONG_LOGIN), Some("?")] {
            assert!(ask(&mut console(&grid), path, login).starts_with("HTTP/1.1 401"), "{path}");
        }
    }
    assert!(ask(&mut console(&grid), "/status.json", Some(LOGIN)).starts_with("HTTP/1.1 200"));
    assert!(!ask(&mut connect(&grid, CONSOLE), "/status.json", Some(LOGIN)).contains("HTTP"));
}

#[test]
fn strangers_hold_few_connections_and_shut_nobody_out() {
    let mut grid = grid();
    grid.start("monitor");
    let mut known = console(&grid);
    assert!(ask(&mut known, "/", Some(LOGIN)).starts_with("HTTP/1.1 200"));
    let crowds = [API, CONSOLE, METRICS].map(|port| [(); 100].map(|()| connect(&grid, port)));
    crowds.iter().flatten().for_each(|stream| stream.set_nonblocking(true).unwrap());
    let open = |crowd: &[TcpStream]| crowd.iter().filter(|stream| stream.peek(&mut [0]).is_err()).count();

    // Each is accepted after its port's whole crowd.
    let tls = "--ca ours.pem --cert desk.pem --cert-key desk.key";
    grid.ok(&format!("status tls://{}:{API} {tls}", grid.address));
    assert!(ask(&mut console(&grid), "/", Some(LOGIN)).starts_with("HTTP/1.1 200"));
    assert!(ask(&mut connect(&grid, METRICS), "/metrics", None).starts_with("HTTP/1.1 200"));
    assert!(crowds.iter().all(|crowd| open(crowd) <= 64));

    eventually("the rest are hung up on", || crowds.iter().all(|crowd| open(crowd) == 0));
    assert!(ask(&mut known, "/", Some(LOGIN)).starts_with("HTTP/1.1 200"));
}

#[test]
fn idle_console_connections_are_bounded_with_or_without_a_login() {
    fn crowd<S: Read + Write>(connect: impl Fn() -> S, socket: impl Fn(&S) -> &TcpStream) {
        let visit = |()| {
            let mut stream = connect();
            assert!(ask(&mut stream, "/", Some(LOGIN)).starts_with("HTTP/1.1 200"));
            socket(&stream).set_nonblocking(true).unwrap();
            stream
        };
        let crowd = [(); 100].map(visit);
        let open = || crowd.iter().filter(|&stream| socket(stream).peek(&mut [0]).is_err()).count();
        eventually("the oldest to be hung up on", || open() <= 64);
    }
    let mut grid = grid();
    grid.start("monitor");
    crowd(|| console(&grid), |stream| &stream.sock);
    grid.kill("monitor");
    grid.write(
        "monitor/node.toml",
        format!("name = 'monitor'\n[console]\nlisten = '{}:{CONSOLE}'", grid.address),
    );
    grid.start("monitor");
    crowd(|| connect(&grid, CONSOLE), |stream| stream);
}
