//! A monitor's history, as tuples that the package makes its dataclasses of.

use pyo3::prelude::*;
use rankcast_client::proto::{BatchRecord, HistoryReach};
use tokio::sync::Mutex;

use crate::wait::{Closable, Wait};

type Receiver = (String, bool, Option<u64>, bool, bool);
type Record = (String, u64, String, u64, u32, Vec<u8>, String, u64, Vec<Receiver>);
type Reach = (Option<u64>, Vec<(String, u64, u64)>, bool, Vec<(String, u64)>);

pub(crate) fn record(it: BatchRecord) -> Record {
    let receivers = it
        .receivers
        .into_iter()
        .map(|it| (it.name, it.addressed, it.received_us, it.maybe_earlier, it.maybe_left))
        .collect();
    (
        it.stream,
        it.seq,
        it.publisher,
        it.request,
        it.bytes,
        it.hash.into(),
        it.source,
        it.committed_us,
        receivers,
    )
}

pub(crate) fn reach(it: HistoryReach) -> Reach {
    (
        it.oldest_us,
        it.lacking.into_iter().map(|it| (it.stream, it.first, it.next)).collect(),
        it.damaged,
        it.open_ends.into_iter().map(|it| (it.stream, it.first)).collect(),
    )
}

#[pyclass(frozen)]
pub(crate) struct Audit(pub Closable<Mutex<rankcast_client::Audit>>);

#[pymethods]
impl Audit {
    /// The next record, and after the last, the reach.
    fn next(&self) -> PyResult<Wait> {
        Wait::new(self.0.run(async |audit| {
            let mut audit = audit.lock().await;
            Ok((audit.next().await?.map(record), reach(audit.reach().clone())))
        }))
    }
}
