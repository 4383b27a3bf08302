//! Waits for receivers to confirm a publisher's batches.

use std::time::Duration;

use pyo3::prelude::*;
use rankcast_client::{Committed, Unconfirmed};

use crate::{process::Owned, values::seconds, wait::Wait};

/// It outlasts its publisher.
#[pyclass(frozen)]
pub(crate) struct Confirmer(pub Owned<rankcast_client::Confirmer>);

#[pymethods]
impl Confirmer {
    /// Gives the receivers that lack the batch at the end.
    fn wait(
        &self,
        seq: Option<u64>,
        who: Vec<String>,
        taken_by: Option<String>,
        #[pyo3(from_py_with = seconds)] timeout: Duration,
    ) -> PyResult<Wait> {
        let (confirmer, wait) = (self.0.clone(), rankcast_client::Wait::of(who).timeout(timeout));
        let wait = taken_by.into_iter().fold(wait, rankcast_client::Wait::taken_by);
        Wait::new(async move {
            match confirmer.wait(Committed { seq }.number()?, &wait).await {
                Ok(()) => Ok(Vec::new()),
                Err(Unconfirmed::Lacking { receivers, .. }) => Ok(receivers),
                Err(Unconfirmed::Failed(error)) => Err(error),
            }
        })
    }
}
