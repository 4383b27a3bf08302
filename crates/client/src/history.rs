//! A monitor's history of batches.

use std::ops::Range;

use tonic::Streaming;

use crate::{
    Client, Error,
    proto::{self, BatchRecord, HistoryReach},
};

impl Client {
    /// A monitor's record of one batch, if it has one, and how far back its history reaches.
    pub async fn trace(
        &mut self,
        stream: &str,
        seq: u64,
    ) -> Result<(Option<BatchRecord>, HistoryReach), Error> {
        let reply = self.0.trace(proto::TraceRequest { stream: stream.into(), seq }).await?.into_inner();
        Ok((reply.record, reply.reach.unwrap_or_default()))
    }

    /// A monitor's records of the batches that were committed within a span of Unix microseconds, in one stream or all.
    pub async fn audit(&mut self, stream: Option<String>, span: Range<u64>) -> Result<Audit, Error> {
        let replies =
            self.0.audit(proto::AuditRequest { stream, from_us: span.start, to_us: Some(span.end) }).await?;
        Ok(Audit {
            replies: replies.into_inner(),
            records: Vec::new().into_iter(),
            reach: HistoryReach::default(),
        })
    }
}

/// Records as they come.
#[derive(Debug)]
pub struct Audit {
    replies: Streaming<proto::AuditReply>,
    records: std::vec::IntoIter<BatchRecord>,
    reach: HistoryReach,
}

impl Audit {
    /// The next record, unless that was the last. This is cancel safe.
    pub async fn next(&mut self) -> Result<Option<BatchRecord>, Error> {
        while self.records.len() == 0
            && let Some(reply) = self.replies.message().await?
        {
            (self.records, self.reach) = (reply.records.into_iter(), reply.reach.unwrap_or_default());
        }
        Ok(self.records.next())
    }

    /// After the last record: how far back the history reaches, and what it lacks.
    pub fn reach(&self) -> &HistoryReach {
        &self.reach
    }
}
