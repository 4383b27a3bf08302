//! The offers of a `Publish` call that await their outcomes.

use std::{
    collections::VecDeque,
    task::{Poll, ready},
};

use futures_util::{FutureExt, Stream, StreamExt, stream};

/// Gives the results of weighted futures, in order. It takes another only while those in hand weigh less than `limit`.
/// They must make progress by themselves, since only the oldest is polled.
pub fn in_order<F: Future>(
    futures: impl Stream<Item = (usize, F)>,
    limit: usize,
) -> impl Stream<Item = F::Output> {
    let (mut futures, mut in_hand, mut total) = (Box::pin(futures.fuse()), VecDeque::new(), 0);
    stream::poll_fn(move |context| {
        while total < limit
            && let Poll::Ready(Some((weight, future))) = futures.poll_next_unpin(context)
        {
            total += weight;
            in_hand.push_back((weight, Box::pin(future)));
        }
        let Some((weight, oldest)) = in_hand.front_mut() else {
            return if futures.is_done() { Poll::Ready(None) } else { Poll::Pending };
        };
        let result = ready!(oldest.poll_unpin(context));
        total -= *weight;
        in_hand.pop_front();
        Poll::Ready(Some(result))
    })
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tokio::sync::oneshot;

    use super::*;

    #[test]
    fn results_keep_their_order_and_the_limit_stops_the_taking() {
        let (mut answers, futures): (Vec<_>, Vec<_>) = (0..3).map(|_| oneshot::channel()).unzip();
        let taken = Cell::new(0);
        let futures = stream::iter(futures).inspect(|_| taken.update(|count| count + 1));
        let mut results = in_order(futures.map(|future| (5, future)), 10);
        answers.remove(1).send("second").unwrap();
        assert_eq!((results.next().now_or_never(), taken.get()), (None, 2));
        answers.into_iter().zip(["first", "third"]).for_each(|(answer, word)| answer.send(word).unwrap());
        assert_eq!(results.collect::<Vec<_>>().now_or_never().unwrap(), ["first", "second", "third"].map(Ok));
    }
}
