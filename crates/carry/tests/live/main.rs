//! Real senders, mixers and collectors over hand-made plans.

mod cut_through;
mod floods;
mod format;
mod late;
mod liars;
mod net;
mod plans;
mod standby;
mod timing;
mod top_ups;
