//! `rankcast keygen`. Standard output holds only what goes into `topology.toml`.

use std::{
    fs,
    os::unix::fs::{MetadataExt, chown},
    path::{self, Path, PathBuf},
};

use anstream::{eprintln, println};
use anyhow::{Context, Result, ensure};
use rankcast_node::{Config, folder};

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
            let name = folder::read_config(&folder)?.name;
            let next = folder.join(folder::NEXT_KEY);
            new_key(&next)?;
            // Made by root, it would be unreadable to the node, which the next topology would then shut out.
            chown(&next, Some(fs::metadata(&folder)?.uid()), None)
                .with_context(|| format!("cannot give {} to the folder's owner", next.display()))?;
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
    new_key(&path.join(folder::KEY))?;
    if !path.join(folder::CONFIG).exists() {
        folder::write_config(path, &Config::new(&name))?;
    }
    let name = folder::read_config(path)?.name;
    eprintln!(
        "Make this the `key` of {name} in topology.toml. Sign that, and copy topology.signed to {}.",
        path.display()
    );
    Ok(())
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
