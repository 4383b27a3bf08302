//! A future that a Python thread polls, and sleeps on between polls.

use std::{
    io::{self, PipeReader, PipeWriter, Read, Write},
    os::fd::{AsRawFd, RawFd},
    sync::{Arc, Mutex},
    task::{Context, Poll, Wake, Waker},
};

use pyo3::{IntoPyObjectExt, prelude::*};
use rankcast_client::Error;
use tokio::sync::watch;

use crate::{
    process::{Owned, lock},
    values::exception,
};

type Step = Box<dyn FnMut(Python<'_>, &mut Context<'_>) -> Poll<PyResult<Py<PyAny>>> + Send>;

/// Yields `(descriptor, None)` for Python to sleep on, until it yields `(None, result)`. Dropping it cancels it.
#[pyclass(frozen)]
pub(crate) struct Wait(Owned<(Mutex<Option<Step>>, Arc<Bell>)>);

impl Wait {
    /// The future must be cancel safe.
    pub fn new<T>(future: impl Future<Output = Result<T, Error>> + Send + 'static) -> PyResult<Self>
    where
        T: for<'py> IntoPyObject<'py>,
    {
        let mut future = Box::pin(future);
        let step: Step = Box::new(move |py, context| {
            future
                .as_mut()
                .poll(context)
                .map(|done| done.map_err(|error| exception(py, &error))?.into_py_any(py))
        });
        Ok(Self(Owned::new((Mutex::new(Some(step)), Arc::default()))?))
    }
}

#[pymethods]
impl Wait {
    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    #[expect(clippy::type_complexity, reason = "Python unpacks a tuple without a call")]
    fn __next__(&self, py: Python<'_>) -> PyResult<Option<(Option<RawFd>, Option<Py<PyAny>>)>> {
        let (process, (slot, bell)) = (self.0.process, &*self.0);
        // A signal's handler may have forked while Python slept.
        if !process.is_current() {
            let problem = "this was begun before the process forked; begin again in the child";
            return Err(exception(py, &Error::Refused(problem.into())));
        }
        let Some(mut step) = lock(slot).take() else { return Ok(None) };
        let waker = Waker::from(Arc::clone(bell));
        // Python logs the warnings before it sleeps, and a busy program would never come to that.
        bell.reset()?;
        if process.has_warned() {
            waker.wake();
        } else {
            let _runtime = process.runtime.enter();
            if let Poll::Ready(result) = step(py, &mut Context::from_waker(&waker)) {
                return Ok(Some((None, Some(result?))));
            }
        }
        *lock(slot) = Some(step);
        Ok(Some((Some(bell.listen()?), None)))
    }
}

/// Makes a pipe readable. Most calls never wait, so the pipe is made at the first that does.
#[derive(Default)]
struct Bell(Mutex<BellState>);

/// If there is a pipe, it holds one byte while the bell has rung, and otherwise none.
#[derive(Default)]
struct BellState {
    has_rung: bool,
    pipe: Option<(PipeReader, PipeWriter)>,
}

impl Bell {
    fn reset(&self) -> io::Result<()> {
        let BellState { has_rung, pipe } = &mut *lock(&self.0);
        match (std::mem::take(has_rung), pipe) {
            (true, Some((reader, _))) => reader.read_exact(&mut [0]),
            _ => Ok(()),
        }
    }

    fn listen(&self) -> io::Result<RawFd> {
        let BellState { has_rung, pipe } = &mut *lock(&self.0);
        if let Some((reader, _)) = pipe {
            return Ok(reader.as_raw_fd());
        }
        let (reader, writer) = pipe.insert(io::pipe()?);
        if *has_rung {
            writer.write_all(&[0])?;
        }
        Ok(reader.as_raw_fd())
    }
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        let BellState { has_rung, pipe } = &mut *lock(&self.0);
        if !std::mem::replace(has_rung, true)
            && let Some((_, writer)) = pipe
        {
            writer.write_all(&[0]).expect("the pipe is open and empty");
        }
    }
}

/// Something that any thread may close, which ends the waits on it.
pub(crate) struct Closable<T>(Owned<watch::Sender<Option<Arc<T>>>>);

impl<T: Send + Sync + 'static> Closable<T> {
    pub fn new(value: T) -> io::Result<Self> {
        Owned::new(watch::Sender::new(Some(Arc::new(value)))).map(Self)
    }

    /// The result of `work`, or nothing if it is closed first.
    pub fn run<R, W, F>(&self, work: W) -> impl Future<Output = Result<Option<R>, Error>> + use<T, R, W, F>
    where
        W: FnOnce(Arc<T>) -> F,
        F: Future<Output = Result<R, Error>>,
    {
        let mut open = self.0.subscribe();
        async move {
            let Some(value) = open.borrow_and_update().clone() else { return Ok(None) };
            tokio::select! {
                biased;
                _ = open.changed() => Ok(None),
                result = work(value) => result.map(Some),
            }
        }
    }

    pub fn close(&self) {
        self.0.send_replace(None);
    }
}
