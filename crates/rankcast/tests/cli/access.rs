//! Grants, and mutual TLS.

use std::{
    fs,
    os::unix::{fs::PermissionsExt, net::UnixStream},
};

use rankcast_client::{proto::rankcast_client::RankcastClient, transport::ShortPath};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
use tokio::time::timeout;
use tonic::{Code, body::Body, codegen::http::Request};
use tower::ServiceExt;

use crate::{
    grid::{Grid, PATIENCE},
    outcomes::channel,
};

fn grant(grid: &Grid, node: &str, api: &str) {
    grid.write(&format!("{node}/node.toml"), format!("name = '{node}'\n[api]\n{api}"));
}

#[test]
fn each_grant_stands_alone() {
    let mut grid = Grid::new();
    let me = format!("['user:{}']", rustix::process::geteuid().as_raw());
    grant(&grid, "source-1", &format!("publish = {me}\nsubscribe = []\noperate = []"));
    grant(&grid, "standby-1", "publish = []");
    grant(&grid, "receiver-1", "subscribe = []");
    grant(&grid, "receiver-2", "publish = []\noperate = []");
    grant(&grid, "monitor", "operate = []");
    grid.start_all();

    // Listing the standby, which grants nothing, would end the command if keepers were slow to start.
    grid.pipe("publish source-1 --timeout 50s", b"a");
    grid.delivers("receiver-2", "a");
    grid.fails("takeover source-1", "may not operate");
    grid.fails("publish standby-1 topology.toml", "may not publish");
    grid.fails("subscribe receiver-1 --from oldest", "may not subscribe");
    grid.fails("topology apply --yes", "may not operate");
}

#[test]
fn a_user_with_no_grant_is_told_so_and_cannot_linger() {
    let mut grid = Grid::new();
    grant(&grid, "source-1", "publish = ['user:54321']\nsubscribe = []\noperate = []");
    grid.start("source-1 standby-1");
    // A socket takes connections a moment before it has its mode, and answers only after.
    grid.fails("publish source-1 topology.toml", "has no grant here");
    grid.ok("status standby-1");
    let mode = |socket| fs::metadata(grid.path(socket)).unwrap().permissions().mode() & 0o777;
    assert_eq!((mode("source-1/api.sock"), mode("standby-1/api.sock")), (0o666, 0o600));

    let mut idle = UnixStream::connect(ShortPath::new(&grid.path("source-1/api.sock")).unwrap()).unwrap();
    idle.set_read_timeout(Some(PATIENCE)).unwrap();
    std::io::copy(&mut idle, &mut std::io::sink()).expect("the node hangs up");
}

/// Writes `NAME.pem` for an authority, and `HOLDER.pem` and `HOLDER.key` for each name that it vouches for.
pub fn authority(grid: &Grid, name: &str, holders: &[(&str, &str)]) {
    let mut params = CertificateParams::default();
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    params.distinguished_name.push(rcgen::DnType::CommonName, name);
    let authority = CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap();
    grid.write(&format!("{name}.pem"), authority.pem());
    for &(holder, alias) in holders {
        let key = KeyPair::generate().unwrap();
        let certificate =
            CertificateParams::new([alias.into()]).unwrap().signed_by(&key, &authority).unwrap();
        grid.write(&format!("{holder}.pem"), certificate.pem());
        grid.write(&format!("{holder}.key"), key.serialize_pem());
    }
}

#[test]
fn tcp_serves_only_listed_certificates() {
    let mut grid = Grid::new();
    let holders = [
        ("node", &*grid.address),
        ("ems", "EMS.grid.test"),
        ("rtu", "rtu.grid.test"),
        ("any", "*.grid.test"),
    ];
    authority(&grid, "ours", &holders);
    authority(&grid, "theirs", &[("outsider", "ems.grid.test")]);
    let [source, receiver] = [17_441, 17_442].map(|port| format!("{}:{port}", grid.address));
    for (node, listen) in [("source-1", &source), ("receiver-1", &receiver)] {
        let tls = format!(
            "listen = '{listen}'\ncertificate = '../node.pem'\nkey = '../node.key'\nclient_ca = '../ours.pem'"
        );
        grant(
            &grid,
            node,
            &format!(
                "publish = ['cert:ems.grid.test']\nsubscribe = ['cert:rtu.grid.test']\n[api.tls]\n{tls}"
            ),
        );
    }
    grid.edit("source-1/node.toml", "../node.key", "../ems.key");
    grid.fails("node source-1", "the key is the certificate's");
    grid.edit("source-1/node.toml", "../ems.key", "../node.key");
    grid.start_all();

    grid.write("command", "open");
    let tls = |holder: &str| format!("--ca ours.pem --cert {holder}.pem --cert-key {holder}.key");
    let publish = format!("publish tls://{source} command --timeout 0s");
    grid.fails(&publish, "needs mutual TLS");
    grid.fails(&format!("{publish} {}", tls("rtu")), "may not publish");
    grid.fails(&format!("{publish} {}", tls("any")), "has no grant");
    grid.fails(&format!("{publish} {}", tls("outsider")), "certificate");
    grid.fails(&format!("{publish} {}", tls("ems").replace("ours", "theirs")), "certificate");
    grid.fails("publish source-1 command", "may not publish");
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let plain =
            tonic::transport::Endpoint::from_shared(format!("http://{source}")).unwrap().connect_lazy();
        let refusal = RankcastClient::new(plain).describe(rankcast_client::proto::DescribeRequest {}).await;
        assert!(std::error::Error::source(&refusal.unwrap_err()).is_some(), "it never reached the service");
    });

    assert_eq!(
        grid.ok(&format!("publish tls://{source} command --timeout 50s {}", tls("ems"))),
        "committed 1\n"
    );
    let subscribe = format!("subscribe tls://{receiver} --from oldest --count 1");
    grid.fails(&format!("{subscribe} {}", tls("ems")), "may not subscribe");
    assert_eq!(grid.ok(&format!("{subscribe} {}", tls("rtu"))), "open");
}

#[tokio::test]
async fn a_call_without_its_grant_is_refused_before_its_request_has_come() {
    let mut grid = Grid::new();
    grant(&grid, "receiver-1", "publish = []\noperate = []");
    grid.start("receiver-1");
    let channel = channel(&grid, "receiver-1/api.sock").await;
    for method in [
        "ApplyTopology",
        "GetStatus",
        "GetTopology",
        "Takeover",
        "GetOutcome",
        "GetLastRequest",
        "ListConsumers",
        "DeleteConsumer",
    ] {
        // The stubs of these methods would end their request, so that of another is sent to their path.
        let mut client =
            RankcastClient::new(channel.clone().map_request(move |mut request: Request<Body>| {
                *request.uri_mut() = format!("/rankcast.v1.Rankcast/{method}").parse().unwrap();
                request
            }));
        let call = client.check_sent(tokio_stream::pending());
        let refusal = timeout(PATIENCE, call).await.expect(method).unwrap_err();
        assert_eq!(refusal.code(), Code::PermissionDenied, "{method}");
    }
}
