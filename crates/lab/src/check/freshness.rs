//! Whether a subscriber could fail safe: ages are true bounds, and "live" means live.

use super::{Judge, Rule, delivery::Subscription, ledger::Numbered, spans::Spans, timeline::NOTICE};
use crate::records::{Got, Micros, seconds};

pub fn judge(judge: &mut Judge, subscription: &Subscription) {
    ages(judge, subscription);
    let live = live_spans(judge, subscription);
    silence(judge, subscription, &live);
    lag(judge, subscription, &live);
}

/// A batch is at least as old as its acknowledgement.
fn ages(judge: &mut Judge, subscription: &Subscription) {
    let who = subscription.label(judge);
    let running = &judge.timeline.running[subscription.receiver];
    let valid_for = judge.scenario().streams[subscription.stream].traffic.valid_for_ms;
    for line in &subscription.lines {
        let Got::Batch { seq, request, age, stale, .. } = line.what.got else { continue };
        let Some(born) = subscription.ledger.offers.get(&request).and_then(|offer| offer.acknowledged) else {
            continue;
        };
        // A receiver that froze after it worked the age out could not know better.
        let outlived = |claim: Micros| running.within(born.saturating_add(claim), line.at) > judge.slack;
        let (false_age, false_fresh) = (
            age.is_some_and(outlived),
            !stale && valid_for.is_some_and(|ms| outlived(Micros::from(ms) * 1000)),
        );
        let truth = seconds(line.at - born);
        if false_age {
            judge.fail(Rule::FalseAge, || format!("{who}: batch {seq} was {truth} s old, not {age:?} µs"));
        }
        if false_fresh {
            judge.fail(Rule::FalseFreshness, || {
                format!("{who}: batch {seq} was {truth} s old, and not stale")
            });
        }
    }
}

/// When the subscriber's latest word, from a running receiver, was "live".
fn live_spans(judge: &Judge, subscription: &Subscription) -> Vec<(Micros, Micros)> {
    let (mut said, mut since) = (Spans::default(), None);
    for line in &subscription.lines {
        match line.what.got {
            Got::Live => since = since.or(Some(line.at)),
            Got::Behind | Got::Silent | Got::Broken { .. } | Got::Begin { .. } => {
                since.take().into_iter().for_each(|from| said.push(from, line.at));
            }
            _ => {}
        }
    }
    since.into_iter().for_each(|from| said.push(from, judge.records.end));
    let running = &judge.timeline.running[subscription.receiver];
    let both = |(from, to): (Micros, Micros)| running.iter().map(move |(a, b)| (a.max(from), b.min(to)));
    said.iter().flat_map(both).filter(|(from, to)| from < to).collect()
}

/// Whether "live" stood for longer than the slack at some time between `from` and `to`.
fn live_during(judge: &Judge, live: &[(Micros, Micros)], from: Micros, to: Micros) -> bool {
    live.iter().any(|span| span.1.min(to) - span.0.max(from) > judge.slack)
}

/// A source that nothing can come from is not live.
fn silence(judge: &mut Judge, subscription: &Subscription, live: &[(Micros, Micros)]) {
    let (who, zero) = (subscription.label(judge), judge.records.manifest.zero);
    let audible = &judge.timeline.audible[subscription.stream][subscription.receiver];
    for (from, to) in audible.holes(zero, judge.records.end) {
        if live_during(judge, live, from, to) {
            judge.fail(Rule::FalseFreshness, || {
                format!("{who}: still live long after it was cut off at {} s", seconds(from - NOTICE - zero))
            });
        }
    }
}

/// A subscription that has long lacked an acknowledged batch is not live.
fn lag(judge: &mut Judge, subscription: &Subscription, live: &[(Micros, Micros)]) {
    let who = subscription.label(judge);
    let mut reached =
        subscription.lines.iter().filter_map(|line| Some((line.what.got.next()?, line.at))).peekable();
    for &Numbered { seq, acknowledged, .. } in &subscription.ledger.numbered {
        while reached.next_if(|&(next, _)| next <= seq).is_some() {}
        let came = reached.peek().map_or(judge.records.end, |&(_, at)| at);
        if acknowledged.is_some_and(|at| live_during(judge, live, at + NOTICE, came))
            && subscription.is_for_it(seq) == Some(true)
        {
            return judge
                .fail(Rule::FalseFreshness, || format!("{who}: live while it long lacked batch {seq}"));
        }
    }
}
