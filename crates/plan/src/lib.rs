//! Plans: for one stream, which node sends which packets of its emission over which link.
//!
//! Streams first divide the capped links (`division`). Within its shares, a stream routes a cheapest flow
//! of n packets to each receiver, lays those flows over one another, and groups them into stages
//! (`layout`). Where one such plan cannot serve everyone, its flights take turns among several (`rota`).

mod conditions;
mod contain;
pub mod cost;
mod cut_through;
mod dealer;
mod division;
mod flow;
#[cfg(feature = "generate")]
pub mod generate;
mod graph;
mod indexed;
mod layout;
mod leeway;
mod loss;
mod model;
mod narrow;
mod planner;
pub mod report;
mod rota;
mod stirring;
mod table;
pub mod tariff;
mod top_ups;

pub use conditions::Conditions;
pub use dealer::Dealer;
pub use indexed::{BoundPlan, IndexedPlan};
pub use leeway::{Leeway, Room};
pub use loss::Loss;
pub use model::{Extensions, Feed, Heading, Plan, Sink, Stage, StageId, Turn, copy_order};
pub use narrow::{NARROW_K, cheapest_code, narrowness};
pub use planner::{Planner, Planning, Unserved, plan};
pub use table::{Table, Traits};
pub use top_ups::TopUps;
