//! Follows whether this source is the writer, for the publishers that wait at other sources.

use std::{sync::Arc, time::Duration};

use rankcast_client::proto;
use rankcast_node::Handle;
use rankcast_topology::{Role, StreamId};
use rankcast_wire::{
    Lane,
    api::{Answer, Request, Term},
};
use tokio::{sync::watch, task::JoinSet, time::sleep};
use tonic::Status;

use crate::{
    lanes::{ask, own_stream},
    sessions::Sessions,
};

/// How soon a lane that has gone is asked for again. A new one waits for longer before it takes over by itself.
const RETRY: Duration = Duration::from_millis(500);

pub struct Terms {
    present: watch::Receiver<Option<(StreamId, Term)>>,
    _following: JoinSet<()>,
}

impl Terms {
    pub fn follow(node: &Handle, sessions: &Arc<Sessions>) -> Self {
        let ((tell, present), mut following) = (watch::channel(None), JoinSet::new());
        if node.mesh().nodes.get(&node.node()).is_some_and(|node| node.role == Role::Source) {
            following.spawn(follow(node.clone(), Arc::clone(sessions), tell));
        }
        Self { present, _following: following }
    }

    /// Waits until this source writes the stream in a later epoch than the one given.
    pub async fn after(
        &self,
        node: &Handle,
        request: proto::AwaitWriterRequest,
    ) -> Result<proto::Term, Status> {
        let (wanted, mut present) = (own_stream(node, &request.stream)?, self.present.clone());
        let later = present
            .wait_for(|it| it.is_some_and(|(stream, term)| stream == wanted && term.epoch > request.after));
        let (_, term) = later
            .await
            .ok()
            .and_then(|it| *it)
            .ok_or_else(|| Status::unavailable("the source has stopped"))?;
        Ok(proto::Term { deployment: node.mesh().deployment.to_string(), epoch: term.epoch })
    }
}

async fn follow(node: Handle, sessions: Arc<Sessions>, tell: watch::Sender<Option<(StreamId, Term)>>) {
    loop {
        let mut known = None;
        while let Ok(stream) = own_stream(&node, "")
            && let Ok(Answer::Term(term)) =
                ask(&node, Lane::Stream(stream), |ticket| Request::Term { ticket, known }).await
        {
            known = term.inspect(|&term| sessions.note_term(term));
            tell.send_replace(term.map(|term| (stream, term)));
        }
        tell.send_replace(None);
        sleep(RETRY).await;
    }
}
