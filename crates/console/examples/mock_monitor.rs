//! Serves the console of a generated mesh in which no node runs, for the browser tests. It prints its address, and
//! reads the status from a file each time.

use std::{
    net::{Ipv4Addr, SocketAddr},
    path::PathBuf,
};

use anyhow::{Result, bail};
use rankcast_console::{Monitor, router};
use rankcast_plan::generate::{Counts, generate};
use rankcast_topology::{Mesh, Role, Sample, draft};

struct Mock {
    mesh: Mesh,
    status: PathBuf,
}

impl Monitor for Mock {
    fn mesh(&self) -> Mesh {
        self.mesh.clone()
    }

    async fn status(&self) -> Option<String> {
        tokio::fs::read_to_string(&self.status).await.ok()
    }

    async fn why(&self, _: String) -> Option<String> {
        None
    }
}

fn mesh(receivers: usize, with_positions: bool, with_regions: bool) -> Mesh {
    let relays = (receivers * 160 / 900).max(8);
    let layout = generate(Counts { sources: 6, standbys: 1, relays, receivers, monitors: 1 }, 1);
    let mut sample = Sample::new();
    for (place, host) in layout.nodes.iter().zip(Ipv4Addr::LOCALHOST..) {
        let address = SocketAddr::from((host, 7000));
        let mut node = draft::Node::new(&place.name, place.role, Sample::key(&place.name).public(), address);
        node.position = with_positions.then_some(place.position);
        if with_regions && place.role == Role::Receiver {
            let [x, y] = place.position;
            let (row, column) =
                (["south", "north"][(2.0 * y) as usize], ["west", "central", "east"][(3.0 * x) as usize]);
            node.groups = vec!["breakers".into(), format!("region-{row}-{column}")];
        }
        sample.draft.nodes.push(node);
    }
    for &[a, b] in &layout.links {
        sample.draft.links.push(draft::Link::new(&layout.nodes[a].name, &layout.nodes[b].name));
    }
    for center in layout.streams {
        sample.draft.streams.push(draft::Stream::new(&center.name, center.sources, center.keepers, 2000));
    }
    sample.mesh()
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let words = Vec::from_iter(std::env::args().skip(1));
    let [status, receivers, options @ ..] = &words[..] else {
        bail!("usage: mock_monitor STATUS.json RECEIVERS [positions] [regions]");
    };
    let has = |option: &str| options.iter().any(|word| word == option);
    let mock =
        Mock { mesh: mesh(receivers.parse()?, has("positions"), has("regions")), status: status.into() };
    let listener = tokio::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
    println!("http://{}", listener.local_addr()?);
    Ok(axum::serve(listener, router(mock, ".".as_ref())).await?)
}
