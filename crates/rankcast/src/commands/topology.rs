//! `rankcast topology`

use std::{collections::BTreeSet, path::PathBuf};

use anstream::println;
use anyhow::Result;
use rankcast_node::folder;
use rankcast_topology::{Mesh, Topology};

use crate::{
    block_on,
    operator::{
        ApplyArgs, Desk, Session, Tables,
        giving_up::{self, GiveUp, Loss},
        review,
    },
};

#[derive(clap::Subcommand)]
pub enum Args {
    /// Check topology.toml, and show how it differs from the last signed version
    Check(File),
    /// Bring topology.toml up to date with two tables, keeping its keys and settings, and show what changes
    Import {
        #[command(flatten)]
        file: File,
        /// The table of nodes, as for `rankcast init`
        #[arg(long, value_name = "CSV")]
        nodes: PathBuf,
        /// The table of links
        #[arg(long, value_name = "CSV")]
        links: PathBuf,
        /// The batches a second that a new stream declares [default: what the links have room for, up to 100]
        #[arg(long)]
        rate: Option<u32>,
    },
    /// Sign topology.toml as the next version, into topology.signed beside it
    Sign {
        #[command(flatten)]
        file: File,
        /// The operator's key [default: operator.key beside topology.toml]
        #[arg(long, value_name = "FILE")]
        key: Option<PathBuf>,
        /// To heal a fork: a topology.signed from its other side, whose revoked keys and eras are kept too
        #[arg(long, value_name = "FILE")]
        merge: Option<PathBuf>,
        #[command(flatten)]
        give_up: GiveUp,
    },
    /// Show what changes, sign if that is still to do, and put it in force on a running mesh
    Apply {
        #[command(flatten)]
        file: File,
        #[command(flatten)]
        apply: ApplyArgs,
    },
}

#[derive(clap::Args)]
pub struct File {
    /// topology.toml, or the folder that holds it
    #[arg(default_value = ".")]
    topology: PathBuf,
}

pub fn run(args: Args) -> Result<()> {
    match args {
        Args::Check(file) => check(&Desk::open(&file.topology)?),
        Args::Import { file, nodes, links, rate } => {
            let mut desk = Desk::open(&file.topology)?;
            desk.import(&Tables { nodes, links }, rate)?;
            check(&desk)
        }
        Args::Sign { file, key, merge, give_up } => {
            let desk = Desk::open(&file.topology)?;
            check(&desk)?;
            let other = merge.as_deref().map(folder::read_topology).transpose()?;
            if other.is_some() || desk.unchanged()?.is_none() {
                let mesh = desk.sign(key.as_deref(), other.as_ref())?;
                desk.signed.iter().chain(&other).for_each(|side| show_renewed(side, &mesh));
                desk.signed.iter().zip(&other).for_each(|(own, other)| show_unlinked([own, other], &mesh));
                give_up.check(losses(desk.signed.as_ref(), other.as_ref(), &mesh), "signed")?;
                if let (Some(before), None) = (&desk.signed, &other) {
                    give_up.check_revoked(before, &mesh, "signed")?;
                }
                desk.save(&mesh)?;
                other.iter().try_for_each(|other| desk.note_merge(&mesh, other))?;
                println!(
                    "Signed version {} into {}.",
                    mesh.version,
                    desk.folder.join(folder::TOPOLOGY).display()
                );
            } else if let Some(signed) = desk.unsaved() {
                desk.save(signed)?;
            }
            Ok(())
        }
        Args::Apply { file, apply } => block_on(async {
            let desk = Desk::open(&file.topology)?;
            desk.compile(desk.signed.as_ref())?;
            let mut session = Session::open(desk, &apply).await?;
            let next = session.agree().await?;
            session.put_in_force(&next).await
        }),
    }
}

fn check(desk: &Desk) -> Result<()> {
    let next = desk.compile(desk.signed.as_ref())?;
    let (nodes, links, streams) = (next.nodes.len(), next.links.len(), next.streams.len());
    println!(
        "Valid. Nodes: {nodes}, links: {links}, streams: {streams}, k = {}, t = {}.",
        next.code.k, next.code.t
    );
    match &desk.signed {
        Some(signed) if desk.unchanged()?.is_some() => {
            println!("It is signed, as version {}.", signed.version)
        }
        Some(signed) => println!("Changes from version {}:", signed.version),
        None => {}
    }
    review(desk.signed.as_ref(), &next);
    Ok(())
}

/// What a version gives up, as it does too if it is copied to the nodes by hand.
fn losses(own: Option<&Mesh>, other: Option<&Mesh>, next: &Mesh) -> Vec<Loss> {
    let mut losses = Vec::new();
    for side in own.into_iter().chain(other) {
        losses.extend(giving_up::dropped(side, next));
        match other {
            Some(_) => losses.extend(giving_up::overtaken(side, next)),
            None => losses.extend(giving_up::unordered(side, next)),
        }
    }
    losses
}

/// A node that only one side has may hang on the other side's relays, which have given its links' ids to other links.
fn show_unlinked(sides: [&Topology; 2], merged: &Topology) {
    let has = |topology: &Topology, id, name: &String| topology.node_named(name) == Some(id);
    for side in sides {
        let kept = side.nodes.iter().filter(|&(&id, node)| has(merged, id, &node.name));
        let own = kept.filter(|&(&id, node)| !sides.iter().all(|side| has(side, id, &node.name)));
        let mut unlinked = BTreeSet::from_iter(own.map(|(&id, _)| id));
        let links = side
            .links
            .iter()
            .filter(|(id, link)| merged.links.get(id).is_some_and(|it| it.name == link.name));
        while let Some((_, link)) = links
            .clone()
            .find(|(_, link)| link.ends.iter().filter(|end| unlinked.contains(&end.node)).count() == 1)
        {
            link.ends.iter().for_each(|end| _ = unlinked.remove(&end.node));
        }
        for node in unlinked {
            println!(
                "  ! node {} may be cut off, as its links get new ids: unless it gets this version, copy topology.signed \
                 to it, and restart it",
                side.node_name(node)
            );
        }
    }
}

/// A merge gives a new id to whatever the two sides disagree about.
fn show_renewed(side: &Topology, merged: &Topology) {
    for (&id, node) in &side.nodes {
        let is_kept = merged.nodes.get(&id).is_some_and(|same| same.name == node.name);
        if !is_kept && merged.node_named(&node.name).is_some_and(|now| now != id) {
            println!("  ! node {} is added anew: copy topology.signed to it, and restart it", node.name);
            if side.streams.values().any(|stream| stream.sources.contains(&id)) {
                println!("  ! if {} was the writer, then run `rankcast takeover` at it", node.name);
            }
        }
    }
    for (id, before) in merged.expired_by(side) {
        println!(
            "  ! stream {} loses `expire_before = {before}`, which version {} has",
            side.stream_name(id),
            side.version
        );
    }
    for (&id, stream) in &side.streams {
        if merged.stream_named(&stream.name).is_some_and(|now| now != id) {
            println!("  ! stream {} starts anew, in a later era, and its batches are given up", stream.name);
        } else if merged.streams.get(&id).is_some_and(|now| now.era > stream.era) {
            println!(
                "  ! stream {0} gets a later era: if it halts, run `rankcast log restart {0}`",
                stream.name
            );
        } else if 2 * stream.keepers.iter().filter(|it| !merged.nodes.contains_key(it)).count()
            > stream.keepers.len()
            && merged.streams.contains_key(&id)
        {
            println!(
                "  ! stream {0} loses most of the keepers of version {1}: if they hold its log, run `rankcast log restart {0}`",
                stream.name, side.version
            );
        }
    }
}
