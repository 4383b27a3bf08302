//! Single calls to one node.

use std::time::Duration;

use pyo3::prelude::*;
use rankcast_client::{Error, Outcome};
use tokio::sync::OnceCell;

use crate::{
    history,
    values::{Endpoint, seconds},
    wait::{Closable, Wait},
};

/// It connects at its first call, and again after a failure.
#[pyclass(frozen)]
pub(crate) struct Client {
    connection: Closable<OnceCell<rankcast_client::Client>>,
    node: Endpoint,
    timeout: Duration,
}

impl Client {
    fn call<T, F>(&self, call: impl FnOnce(rankcast_client::Client) -> F + Send + 'static) -> PyResult<Wait>
    where
        T: for<'py> IntoPyObject<'py> + Send + 'static,
        F: Future<Output = Result<T, Error>> + Send + 'static,
    {
        let (node, limit) = (self.node.0.clone(), self.timeout);
        let answer = self.connection.run(async move |connection| {
            let connected = connection.get_or_try_init(|| rankcast_client::Client::connect(&node));
            let answer = tokio::time::timeout(limit, async { call(connected.await?.clone()).await }).await;
            answer.map_err(|_| Error::Unavailable(format!("{node} gave no answer in {limit:?}")))?
        });
        Wait::new(async { answer.await?.ok_or_else(|| Error::Refused("the client is closed".into())) })
    }
}

#[pymethods]
impl Client {
    #[new]
    fn new(node: Endpoint, #[pyo3(from_py_with = seconds)] timeout: Duration) -> PyResult<Self> {
        Ok(Self { connection: Closable::new(OnceCell::new())?, node, timeout })
    }

    fn describe(&self) -> PyResult<Wait> {
        self.call(async |mut client| {
            let node = client.describe().await?;
            Ok((node.deployment, node.node, node.role, node.streams, node.topology_version))
        })
    }

    fn outcome(&self, stream: String, publisher: String, request: u64) -> PyResult<Wait> {
        self.call(async move |mut client| match client.outcome(&stream, &publisher, request).await? {
            Outcome::Committed(seq) => Ok(seq),
            Outcome::NotSent { reason, .. } => Err(Error::NotSent(reason)),
            Outcome::Unknown { reason } => Err(Error::Unknown(reason)),
        })
    }

    fn last_request(&self, stream: String, publisher: String) -> PyResult<Wait> {
        self.call(async move |mut client| client.last_request(&stream, &publisher).await)
    }

    fn takeover(&self) -> PyResult<Wait> {
        self.call(async |mut client| client.takeover("").await)
    }

    fn status(&self) -> PyResult<Wait> {
        self.call(async |mut client| client.status().await)
    }

    fn trace(&self, stream: String, seq: u64) -> PyResult<Wait> {
        self.call(async move |mut client| {
            let (record, reach) = client.trace(&stream, seq).await?;
            Ok((record.map(history::record), history::reach(reach)))
        })
    }

    fn audit(&self, stream: Option<String>, from_us: u64, to_us: u64) -> PyResult<Wait> {
        self.call(async move |mut client| {
            let audit = Closable::new(client.audit(stream, from_us..to_us).await?.into());
            audit.map(history::Audit).map_err(|error| Error::Unavailable(error.to_string()))
        })
    }

    fn close(&self) {
        self.connection.close();
    }
}
