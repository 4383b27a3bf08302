//! Counts a gRPC call's requests against its client's quota while they arrive. The decoder holds each until it is whole.

use std::sync::{Arc, Mutex};

use futures_util::StreamExt;
use http_body_util::{BodyStream, StreamBody};
use tokio::sync::OwnedSemaphorePermit;
use tonic::{Status, body::Body};

use crate::{connection::lock, quotas::Quota};

/// A flag, and a big-endian length.
const PREFIX_BYTES: usize = 5;

/// The call counts until its last clone is dropped.
#[derive(Clone)]
pub struct Meter(Arc<Mutex<State>>);

struct State {
    quota: Quota,
    /// If not, its request counts until the call ends.
    is_streaming: bool,
    /// What has come of the next message's prefix.
    prefix: Vec<u8>,
    /// What is yet to come of the present message.
    left: usize,
    held: Option<OwnedSemaphorePermit>,
}

impl Meter {
    pub fn new(quota: Quota, is_streaming: bool) -> Self {
        Self(Arc::new(State { quota, is_streaming, prefix: Vec::new(), left: 0, held: None }.into()))
    }

    /// The same requests, which fail once the quota is spent.
    pub fn watch(self, requests: Body) -> Body {
        Body::new(StreamBody::new(BodyStream::new(requests).map(move |frame| {
            let frame = frame?;
            frame.data_ref().map_or(Ok(()), |data| lock(&self.0).take(data)).map(|()| frame)
        })))
    }
}

impl State {
    fn take(&mut self, mut data: &[u8]) -> Result<(), Status> {
        let mut unfinished = data.len();
        while self.is_streaming && !data.is_empty() {
            let wanted = if self.left > 0 { self.left } else { PREFIX_BYTES - self.prefix.len() };
            let (part, rest) = data.split_at(wanted.min(data.len()));
            data = rest;
            if self.left > 0 {
                self.left -= part.len();
            } else {
                self.prefix.extend(part);
            }
            if let [_, a, b, c, d] = self.prefix[..] {
                self.left = u32::from_be_bytes([a, b, c, d]) as usize;
                self.prefix.clear();
            }
            if self.left == 0 {
                (self.held, unfinished) = (None, data.len());
            }
        }
        if unfinished > 0 {
            let mut held = self.quota.hold(unfinished)?;
            self.held.take().into_iter().for_each(|earlier| held.merge(earlier));
            self.held = Some(held);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_streams_unfinished_message_counts_wherever_its_frames_end() {
        let bytes = [&[0, 0, 0, 0, 3, 1, 2, 3][..], &[0; 5], &[0, 0, 0, 1, 0], &[7; 20]].concat();
        for size in 1..=bytes.len() {
            let meter = Meter::new(Quota::default(), true);
            let mut state = lock(&meter.0);
            bytes.chunks(size).for_each(|frame| state.take(frame).unwrap());
            assert!((20..=25).contains(&state.held.as_ref().unwrap().num_permits()), "{size}");
            state.take(&[7; 236]).unwrap();
            assert!(state.held.is_none());
        }
    }
}
