//! `rankcast keygen`. Standard output holds only what goes into `topology.toml`.

use std::{
    env, fs, io,
    os::unix::fs::MetadataExt,
    path::{self, Path, PathBuf},
};

use anstream::{eprintln, println};
use anyhow::{Context, Result, ensure};
use rankcast_node::{Config, folder};
use rustix::{
    process::geteuid,
    thread::{Gid, Uid, set_thread_gid, set_thread_groups, set_thread_uid},
};

use crate::{gitignore, operator};

#[derive(clap::Subcommand)]
pub enum Args {
    /// Make a new node's folder and key, on its own machine
    Node {
        /// The node's folder
        folder: PathBuf,
        /// The node's name in the topology [default: the folder's]
        #[arg(long)]
        name: Option<String>,
    },
    /// Make a node's next key, which it takes up as soon as a topology lists it
    Rotate {
        /// The node's folder
        folder: PathBuf,
    },
    /// Make an operator's key
    Operator {
        /// Where to write it
        file: PathBuf,
    },
    /// Make the id of a new deployment
    Deployment,
    /// Print the public half of a key
    Show {
        /// A key file, or a node's folder
        key: PathBuf,
    },
}

pub fn run(args: Args) -> Result<()> {
    match args {
        Args::Node { folder, name } => new_node(&folder, name)?,
        Args::Rotate { folder } => {
            let name = as_owner(&folder, |here| {
                let name = folder::read_config(here)?.name;
                new_key(&here.join(folder::NEXT_KEY)).map(|()| name)
            })?;
            eprintln!("Make this the `key` of {name} in topology.toml, and apply that.");
        }
        Args::Operator { file } => {
            new_key(&file)?;
            eprintln!("Add this to `operators` in topology.toml.");
        }
        Args::Deployment => println!("{}", operator::new_deployment()?),
        Args::Show { key } => {
            let file = if key.is_dir() { key.join(folder::KEY) } else { key };
            println!("{}", folder::read_key(&file)?.public());
        }
    }
    Ok(())
}

fn new_node(path: &Path, name: Option<String>) -> Result<()> {
    let own_name = path::absolute(path)?.file_name().map(|name| name.display().to_string());
    let name = name.or(own_name).context("give the node a --name")?;
    fs::create_dir_all(path).with_context(|| format!("cannot make {}", path.display()))?;
    let name = as_owner(path, |here| {
        new_key(&here.join(folder::KEY))?;
        if !here.join(folder::CONFIG).exists() {
            folder::write_config(here, &Config::new(&name))?;
        }
        Ok(folder::read_config(here)?.name)
    })?;
    eprintln!(
        "Make this the `key` of {name} in topology.toml. Sign that, and copy topology.signed to {}.",
        path.display()
    );
    Ok(())
}

/// Works in a node's folder. Root first becomes its owner, for good: the owner controls every name in there, and could
/// lead root to any file. The node can then read what is made, too.
fn as_owner<T>(path: &Path, work: impl FnOnce(&Path) -> Result<T>) -> Result<T> {
    let enter = || -> io::Result<()> {
        // The folder is entered first, so that it cannot be swapped once its owner is known.
        env::set_current_dir(path)?;
        let owner = fs::metadata(".")?;
        if geteuid().is_root() && owner.uid() != 0 {
            set_thread_groups(&[])?;
            set_thread_gid(Gid::from_raw(owner.gid()))?;
            set_thread_uid(Uid::from_raw(owner.uid()))?;
        }
        Ok(())
    };
    enter()
        .map_err(Into::into)
        .and_then(|()| work(Path::new(".")))
        .with_context(|| format!("in {}", path.display()))
}

fn new_key(file: &Path) -> Result<()> {
    ensure!(
        !file.exists(),
        "{0} exists, and a key is never overwritten. `rankcast keygen show {0}` prints its public half",
        file.display()
    );
    // A next key is renamed when the node takes it up.
    gitignore::add_key(&if file.ends_with(folder::NEXT_KEY) {
        file.with_file_name(folder::KEY)
    } else {
        file.into()
    })?;
    let key = folder::new_key()?;
    folder::write_key(file, &key)?;
    println!("{}", key.public());
    Ok(())
}
