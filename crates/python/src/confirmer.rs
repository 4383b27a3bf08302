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
    /// Gives the receivers that lack the batch at the end, or owe a reply, the others' replies, and who left it out.
    fn wait(
        &self,
        seq: Option<u64>,
        who: Vec<String>,
        taken_by: Option<String>,
        replies: bool,
        #[pyo3(from_py_with = seconds)] timeout: Duration,
    ) -> PyResult<Wait> {
        let (confirmer, wait) = (self.0.clone(), rankcast_client::Wait::of(who).timeout(timeout));
        let wait = taken_by.into_iter().fold(wait, rankcast_client::Wait::taken_by);
        Wait::new(async move {
            let seq = Committed { seq }.number()?;
            let waited = if replies {
                confirmer.replies(seq, &wait).await
            } else {
                confirmer.wait(seq, &wait).await.map(|()| Vec::new())
            };
            let mut left_out = Vec::new();
            let (lacking, replies) = match waited {
                Err(Unconfirmed::LeftOut { receivers, lacking, .. }) => {
                    left_out.clone_from(&receivers);
                    ([receivers, lacking].concat(), Vec::new())
                }
                Ok(replies) => (Vec::new(), replies),
                Err(Unconfirmed::Lacking { receivers, .. }) => (receivers, Vec::new()),
                Err(Unconfirmed::Unanswered { receivers, replies, .. }) => (receivers, replies),
                Err(Unconfirmed::Failed(error)) => return Err(error),
            };
            Ok((
                lacking,
                Vec::from_iter(replies.into_iter().map(|it| (it.receiver, it.consumer, it.payload.to_vec()))),
                left_out,
            ))
        })
    }
}
