//! A publisher, and the outcomes that a Python thread passes on to its receipts.

use std::{
    collections::VecDeque,
    future::poll_fn,
    pin::{Pin, pin},
    sync::{Arc, Mutex},
    task::{Context, Poll, Waker},
    time::Duration,
};

use bytes::Bytes;
use pyo3::{IntoPyObjectExt, prelude::*, pybacked::PyBackedBytes};
use rankcast_client::{Committed, Error, Receipt, clock};
use tokio::sync::Notify;

use crate::{
    confirmer::Confirmer,
    process::{Owned, lock},
    values::{Endpoint, exception, failure, seconds},
    wait::Wait,
};

const CLOSED: &str = "the publisher is closed";

struct Shared {
    confirmer: rankcast_client::Confirmer,
    state: Mutex<State>,
    /// The window may have room, or the publisher has closed.
    room: Notify,
}

struct State {
    /// Until it is closed. Its batches then finish without it.
    publisher: Option<rankcast_client::Publisher>,
    last_request: u64,
    /// In order, each with Python's receipt.
    unsettled: VecDeque<(Receipt, Py<PyAny>)>,
    /// Waits for the first of those.
    settler: Option<Waker>,
}

/// Dropping it closes it.
#[pyclass(frozen)]
pub(crate) struct Publisher(Owned<Arc<Shared>>);

#[pymethods]
impl Publisher {
    #[staticmethod]
    #[pyo3(signature = (id, sources, *, stream, window, give_up_after))]
    fn open(
        id: String,
        sources: Vec<Endpoint>,
        stream: String,
        window: Option<usize>,
        #[pyo3(from_py_with = seconds)] give_up_after: Duration,
    ) -> PyResult<Wait> {
        let builder = rankcast_client::Publisher::builder(id, sources.into_iter().map(|node| node.0));
        let builder = builder.stream(stream).give_up_after(give_up_after);
        let builder = window.into_iter().fold(builder, rankcast_client::PublisherBuilder::window);
        Wait::new(async {
            let publisher = builder.open().await?;
            let (last_request, unsettled) = (publisher.last_request(), VecDeque::new());
            let confirmer = publisher.confirmer().clone();
            let state = State { publisher: Some(publisher), last_request, unsettled, settler: None };
            let shared =
                Owned::new(Arc::new(Shared { confirmer, state: Mutex::new(state), room: Notify::new() }));
            shared.map(Self).map_err(|error| Error::Unavailable(error.to_string()))
        })
    }

    #[getter]
    fn last_request(&self) -> u64 {
        lock(&self.0.state).last_request
    }

    #[getter]
    fn unsettled(&self) -> usize {
        lock(&self.0.state).unsettled.len()
    }

    fn confirmer(&self) -> PyResult<Confirmer> {
        Ok(Confirmer(Owned::new(self.0.confirmer.clone())?))
    }

    fn outcomes(&self) -> PyResult<Outcomes> {
        Ok(Outcomes(Owned::new(Arc::clone(&self.0))?))
    }

    fn skip_sent(
        &self,
        py: Python<'_>,
        batches: Vec<PyBackedBytes>,
        to: Option<Vec<String>>,
        resend: bool,
    ) -> PyResult<Wait> {
        let batches = tokio_stream::iter(batches.into_iter().map(|batch| Bytes::copy_from_slice(&batch)));
        let mut state = lock(&self.0.state);
        state.publisher.iter_mut().for_each(|publisher| publisher.set_resend(resend));
        match (&state.publisher, to) {
            (Some(publisher), Some(to)) => Wait::new(publisher.skip_sent_to(to, batches)),
            (Some(publisher), None) => Wait::new(publisher.skip_sent(batches)),
            (None, _) => {
                drop(state);
                Err(exception(py, &Error::Refused(CLOSED.into())))
            }
        }
    }

    /// Gives the request's number. It holds nothing while it waits, so that other threads, and a signal's handler on
    /// this one, can send and close.
    fn send(
        &self,
        payload: &[u8],
        valid_for: Option<Bound<'_, PyAny>>,
        to: Option<Vec<String>>,
        receipt: Py<PyAny>,
    ) -> PyResult<Wait> {
        let (made, valid_for) = (clock::now(), valid_for.as_ref().map(seconds).transpose()?);
        let (shared, payload) = (Arc::clone(&self.0), Bytes::copy_from_slice(payload));
        Wait::new(async move {
            loop {
                let room = shared.room.notified();
                {
                    let state = &mut *lock(&shared.state);
                    let publisher = state.publisher.as_mut().ok_or_else(|| Error::NotSent(CLOSED.into()))?;
                    let sending = pin!(publisher.send_made_to(to.clone(), payload.clone(), valid_for, made));
                    if let Poll::Ready(sent) = sending.poll(&mut Context::from_waker(Waker::noop())) {
                        let sent = sent?;
                        state.last_request = sent.request;
                        state.unsettled.push_back((sent, receipt));
                        state.settler.take().into_iter().for_each(Waker::wake);
                        return Ok(state.last_request);
                    }
                }
                room.await;
            }
        })
    }

    /// Takes no more batches.
    fn close(&self) {
        let mut state = lock(&self.0.state);
        state.publisher = None;
        state.settler.take().into_iter().for_each(Waker::wake);
        self.0.room.notify_waiters();
    }
}

impl Drop for Publisher {
    fn drop(&mut self) {
        if self.0.process.is_current() {
            self.close();
        }
    }
}

/// It does not keep its publisher open.
#[pyclass(frozen)]
pub(crate) struct Outcomes(Owned<Arc<Shared>>);

#[pymethods]
impl Outcomes {
    /// The next receipts, each with its number or its exception. There are none once all are settled and it is closed.
    fn next(&self) -> PyResult<Wait> {
        let shared = Arc::clone(&self.0);
        Wait::new(poll_fn(move |context| {
            let (mut state, mut settled) = (lock(&shared.state), Vec::new());
            while let Some((oldest, _)) = state.unsettled.front_mut()
                && let Poll::Ready(outcome) = Pin::new(oldest).poll(context)
            {
                settled.extend(state.unsettled.pop_front().map(|(_, receipt)| (receipt, Outcome(outcome))));
            }
            if !settled.is_empty() || state.unsettled.is_empty() && state.publisher.is_none() {
                shared.room.notify_waiters();
                return Poll::Ready(Ok(settled));
            }
            if state.unsettled.is_empty() {
                state.settler = Some(context.waker().clone());
            }
            Poll::Pending
        }))
    }
}

struct Outcome(Result<Committed, Error>);

impl<'py> IntoPyObject<'py> for Outcome {
    type Target = PyAny;
    type Output = Bound<'py, PyAny>;
    type Error = PyErr;

    fn into_pyobject(self, py: Python<'py>) -> PyResult<Self::Output> {
        self.0.map_or_else(|error| failure(py, &error), |committed| committed.seq.into_bound_py_any(py))
    }
}
