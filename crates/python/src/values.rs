//! The package's dataclasses and errors, to and from the client's types.

use std::{path::PathBuf, time::Duration};

use pyo3::{
    IntoPyObjectExt,
    exceptions::{PyRuntimeError, PyValueError},
    ffi,
    prelude::*,
    sync::PyOnceLock,
    types::{PyDict, PyString},
};
use rankcast_client::{Error, Position, Start, Tls, proto::LastBatch};

/// Kept here, since nothing can be imported while Python exits.
static CLASSES: PyOnceLock<Py<PyDict>> = PyOnceLock::new();

/// Gives the names that [`named`] looks up.
#[pyfunction]
pub(crate) fn set_classes(py: Python<'_>, classes: Py<PyDict>) {
    CLASSES.get_or_init(py, || classes);
}

/// A class or an enum's member, by its interned name.
macro_rules! named {
    ($py:expr, $name:literal) => {
        $crate::values::classes($py)?.as_any().get_item(pyo3::intern!($py, $name))?
    };
}

/// Makes a frozen dataclass, without its `__init__`, which is Python code. Give every field.
macro_rules! record {
    ($py:expr, $class:literal { $($field:ident: $value:expr),* $(,)? }) => {{
        let record = $crate::values::named!($py, "new").call1(($crate::values::named!($py, $class),))?;
        $($crate::values::set_field(&record, pyo3::intern!($py, stringify!($field)), $value)?;)*
        record
    }};
}

pub(crate) use {named, record};

/// `object.__setattr__`, without the cost of calling that through Python.
pub(crate) fn set_field<'py>(
    record: &Bound<'py, PyAny>,
    name: &Bound<'py, PyString>,
    value: impl IntoPyObject<'py>,
) -> PyResult<()> {
    let value = value.into_bound_py_any(record.py())?;
    // SAFETY: each `Bound` is a live object, and shows that this thread is attached. The call steals no reference.
    match unsafe { ffi::PyObject_GenericSetAttr(record.as_ptr(), name.as_ptr(), value.as_ptr()) } {
        0 => Ok(()),
        _ => Err(PyErr::fetch(record.py())),
    }
}

pub(crate) fn classes(py: Python<'_>) -> PyResult<&Bound<'_, PyDict>> {
    CLASSES.get(py).map(|classes| classes.bind(py)).ok_or_else(|| PyRuntimeError::new_err("import rankcast"))
}

/// An error as one of the package's exceptions.
pub(crate) fn failure<'py>(py: Python<'py>, error: &Error) -> PyResult<Bound<'py, PyAny>> {
    let (class, reason) = match error {
        Error::Unavailable(reason) => (named!(py, "Unavailable"), reason),
        Error::Refused(reason) => (named!(py, "Refused"), reason),
        Error::NotSent(reason) => (named!(py, "NotSent"), reason),
        Error::Unknown(reason) => (named!(py, "Unknown"), reason),
    };
    class.call1((reason,))
}

/// The same, to raise.
pub(crate) fn exception(py: Python<'_>, error: &Error) -> PyErr {
    failure(py, error).map_or_else(|other| other, PyErr::from_value)
}

/// A time in seconds, which may be infinite.
pub(crate) fn seconds(value: &Bound<'_, PyAny>) -> PyResult<Duration> {
    match value.extract()? {
        seconds @ 0.0.. => Ok(Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX)),
        other => Err(PyValueError::new_err(format!("a time must be 0 s or more, not {other}"))),
    }
}

#[pyclass(frozen, from_py_object)]
#[derive(Clone)]
pub(crate) struct Endpoint(pub rankcast_client::Endpoint);

#[pymethods]
impl Endpoint {
    #[staticmethod]
    fn local(path: PathBuf) -> Self {
        Self(rankcast_client::Endpoint::Local(path))
    }

    #[staticmethod]
    fn remote(address: String, ca: PathBuf, certificate: PathBuf, key: PathBuf) -> PyResult<Self> {
        Ok(Self(rankcast_client::Endpoint::Remote(address, Tls::from_files(ca, certificate, key)?)))
    }
}

pub(crate) fn to_position(position: &Bound<'_, PyAny>) -> PyResult<Position> {
    let last: Option<(u64, u64)> = position.getattr("last")?.extract()?;
    Ok(Position {
        deployment: position.getattr("deployment")?.extract()?,
        stream: position.getattr("stream")?.extract()?,
        next: position.getattr("next")?.extract()?,
        last: last.map(|(seq, history)| LastBatch { seq, history }),
    })
}

pub(crate) fn from_position<'py>(py: Python<'py>, position: &Position) -> PyResult<Bound<'py, PyAny>> {
    let Position { deployment, stream, next, last } = position;
    let last = last.map(|last| (last.seq, last.history));
    Ok(record!(py, "Position" { deployment: deployment, stream: stream, next: next, last: last }))
}

#[pyfunction]
pub(crate) fn parse_position<'py>(py: Python<'py>, text: &str) -> PyResult<Bound<'py, PyAny>> {
    from_position(py, &text.parse().map_err(|error: Error| PyValueError::new_err(error.to_string()))?)
}

#[pyfunction]
pub(crate) fn format_position(position: &Bound<'_, PyAny>) -> PyResult<String> {
    Ok(to_position(position)?.to_string())
}

pub(crate) fn to_start(start: &Bound<'_, PyAny>) -> PyResult<Start> {
    let (py, stream) = (start.py(), start.getattr("stream")?.extract()?);
    Ok(if start.is_instance(&named!(py, "Oldest"))? {
        Start::Oldest(stream)
    } else if start.is_instance(&named!(py, "Now"))? {
        Start::Now(stream)
    } else {
        Start::At(to_position(start)?)
    })
}
