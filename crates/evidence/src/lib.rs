//! How a lying relay is named, and why an honest one cannot be.
//!
//! Every node that mixes signs a [`Statement`] of what it used and what it made. An [`Emitter`] does both,
//! and takes only packets that an [`Intake`] has checked against their parent's statement. So an honest
//! emission always equals the replay of its inputs, and one that does not is a [`Proof`].

mod admissible;
mod audit;
mod copy;
#[cfg(feature = "craft")]
pub mod craft;
mod extract;
pub mod fetch;
mod leaves;
mod live;
mod plain;
mod proof;
mod statement;
mod step;
mod terms;

pub use admissible::{Claim, Inadmissible, admissible};
pub use audit::{
    Arrival, Auditor, Finding, Job, MAX_SIGHTED_LINKS, Sighting, Tainted, TrailAuditor, Verdict, narrow,
};
pub use copy::Copied;
pub use extract::{Extract, SignedExtracts};
pub use fetch::{Sent, Witness};
pub use leaves::emission_root;
pub use live::{Emission, Emitter, Flaw, Intake, Mix, Tentative, Trail, Voucher};
pub use plain::{Checked, PlainCopy};
pub use proof::{
    BadFile, Cited, Conviction, MAX_PROOF_BYTES, MAX_PROOF_FILE_BYTES, Offence, Proof, ProofFile, Unproven,
};
pub use statement::{Input, Mixed, Statement};
pub use terms::Terms;
