//! The commands and the client API, against real processes.

mod access;
mod addresses;
mod ages;
mod clients;
mod consumers;
mod defaults;
mod failover;
mod files;
mod grid;
mod history;
mod importing;
#[cfg(feature = "lab")]
mod lab;
mod leases;
mod numbering;
mod operating;
mod orders;
mod outages;
mod outcomes;
mod pipes;
mod ports;
mod receipts;
mod replies;
mod reshaping;
mod retiring;
mod revoking;
mod rings;
mod sealed;
mod setup;
mod signals;
mod silence;
mod slips;
mod stops;
mod stored;
mod turns;
mod upgrade;
