//! A subscriber, and its events as the package's dataclasses.

use pyo3::{prelude::*, types::PyBytes};
use rankcast_client::{Consumer, Error, GapCause, Kind, Position, State};
use tokio::sync::Mutex;

use crate::{
    process::{Owned, Process, lock},
    values::{Endpoint, exception, from_position, named, record, to_position, to_start},
    wait::{Closable, Wait},
};

#[pyclass(frozen)]
pub(crate) struct Subscriber(
    Closable<Mutex<rankcast_client::Subscriber>>,
    Owned<std::sync::Mutex<Option<Consumer>>>,
);

impl Subscriber {
    fn consumer(&self) -> Result<Consumer, Error> {
        let refusal = || {
            Error::Refused("only a subscriber with a `consumer` acknowledges, until its `with` ends".into())
        };
        lock(&self.1).clone().ok_or_else(refusal)
    }
}

#[pymethods]
impl Subscriber {
    #[new]
    #[pyo3(signature = (receivers, starts, *, headers, timely, passed, consumer))]
    fn new(
        receivers: Vec<Endpoint>,
        starts: Vec<Bound<'_, PyAny>>,
        headers: bool,
        timely: bool,
        passed: bool,
        consumer: Option<String>,
    ) -> PyResult<Self> {
        let starts = starts.iter().map(to_start).collect::<PyResult<Vec<_>>>()?;
        let _runtime = Process::current()?.runtime.enter();
        let subscriber = rankcast_client::Subscriber::new(receivers.into_iter().map(|node| node.0), starts);
        let subscriber = consumer.into_iter().fold(subscriber, rankcast_client::Subscriber::named);
        let consumer = Owned::new(subscriber.consumer().cloned().into())?;
        Ok(Self(
            Closable::new(Mutex::new(subscriber.headers(headers).timely(timely).passed(passed)))?,
            consumer,
        ))
    }

    fn ack(&self, position: &Bound<'_, PyAny>) -> PyResult<()> {
        let (py, position) = (position.py(), to_position(position)?);
        self.consumer().and_then(|consumer| consumer.ack(&position)).map_err(|error| exception(py, &error))
    }

    fn reply(&self, stream: String, seq: u64, payload: &[u8]) -> PyResult<Wait> {
        let (consumer, payload) = (self.consumer(), payload.to_vec());
        Wait::new(async move { consumer?.reply(&stream, seq, payload.into()).await })
    }

    fn flush(&self) -> PyResult<Wait> {
        let consumer = self.consumer();
        Wait::new(async { consumer?.flush().await })
    }

    /// Ends acknowledging, which outlasts `close`: the batch in hand may yet be dealt with.
    fn release(&self) {
        lock(&self.1).take();
    }

    fn begin(&self) -> PyResult<Wait> {
        Wait::new(self.0.run(async |subscriber| {
            subscriber.lock().await.begin().await;
            Ok(())
        }))
    }

    /// The next event, or `None` once it is closed.
    fn next(&self) -> PyResult<Wait> {
        let process = lock(&self.1).as_ref().map(|_| std::process::id());
        Wait::new(self.0.run(async move |subscriber| {
            let mut subscriber = subscriber.lock().await;
            let event = subscriber.next().await?;
            let after = subscriber.positions().find(|position| position.stream == event.stream).cloned();
            let may_repeat = subscriber.may_repeat(&event.stream);
            Ok(Event { process, event, may_repeat, after: after.unwrap_or_default() })
        }))
    }

    fn close(&self) {
        self.0.close();
    }
}

/// Ties a batch to the consumer that was given it.
#[pyclass(frozen)]
pub(crate) struct Mark(rankcast_client::Mark, u32);

#[pymethods]
impl Mark {
    fn set_taken(&self, seq: u64, taken: bool) {
        // In a forked child, its lock may be held for good.
        if self.1 == std::process::id() {
            self.0.set_taken(seq, taken);
        }
    }
}

struct Event {
    /// For a consumer: the process that it was made in.
    process: Option<u32>,
    event: rankcast_client::Event,
    /// Where to resume after a batch or a gap.
    after: Position,
    may_repeat: bool,
}

impl<'py> IntoPyObject<'py> for Event {
    type Target = PyAny;
    type Output = Bound<'py, PyAny>;
    type Error = PyErr;

    fn into_pyobject(self, py: Python<'py>) -> PyResult<Self::Output> {
        let stream = self.event.stream;
        Ok(match self.event.kind {
            Kind::Begin(at) => {
                record!(py, "Begin" { stream: stream, position: from_position(py, &at)?, may_repeat: self.may_repeat })
            }
            Kind::NewConsumer => record!(py, "NewConsumer" { stream: stream }),
            Kind::Passed(seqs) => record!(py, "Passed" {
                stream: stream,
                position: from_position(py, &self.after)?,
                seqs: named!(py, "range").call1((seqs.start, seqs.end))?,
            }),
            Kind::Batch(batch) => record!(py, "Batch" {
                stream: stream,
                position: from_position(py, &self.after)?,
                seq: batch.seq,
                payload: PyBytes::new(py, &batch.payload),
                publisher: batch.publisher,
                request: batch.request,
                valid_for: batch.valid_for.map(|time| time.as_secs_f64()),
                age: batch.age.map(|time| time.as_secs_f64()),
                stale: batch.stale,
                header: PyBytes::new(py, &batch.header),
                _mark: self.process.map(|process| Mark(batch.mark, process)),
            }),
            Kind::Gap { seqs, cause, notice } => record!(py, "Gap" {
                                       stream: stream,
                                       position: from_position(py, &self.after)?,
                                       seqs: named!(py, "range").call1((seqs.start, seqs.end))?,
                                       cause: match cause {
                                           GapCause::Expired => named!(py, "EXPIRED"),
                                           GapCause::LogRestarted => named!(py, "LOG_RESTARTED"),
                        GapCause::Diverged => named!(py, "DIVERGED"),
            GapCause::Ambiguous => named!(py, "AMBIGUOUS"),
                        GapCause::Unvouched => named!(py, "UNVOUCHED"),
                                       },
                                       notice: PyBytes::new(py, &notice),
                                   }),
            Kind::State(state) => record!(py, "StateChange" {
                stream: stream,
                state: match state {
                    State::Live => named!(py, "LIVE"),
                    State::Behind => named!(py, "BEHIND"),
                    State::Silent => named!(py, "SILENT"),
                },
            }),
        })
    }
}
