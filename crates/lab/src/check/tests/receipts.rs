//! The rules for receipts.

use super::*;

/// Every batch is confirmed by all, 5 ms after its delivery.
fn confirmed() -> Records {
    let mut records = clean("");
    records.manifest.scenario.streams[0].traffic.confirm = true;
    (1..=100).for_each(|request| confirm(&mut records, request as f64 - 0.485, request, &[]));
    records
}

fn confirm(records: &mut Records, seconds: f64, request: u64, lacking: &[&str]) {
    let lacking = lacking.iter().map(|&name| name.into()).collect();
    records.published.get_mut("src").unwrap().push(at(seconds, Published::Confirmed { request, lacking }));
}

#[test]
fn confirmation_is_timed_from_when_a_batch_was_due() {
    assert_eq!(breaks(&confirmed(), &[]).figure("confirmed_ms.p99"), Some(15.0));
}

#[test]
fn a_receipt_before_its_delivery_is_false_unless_the_receiver_was_said_to_lack_it() {
    let mut records = confirmed();
    confirm(&mut records, 6.505, 7, &["near", "far"]);
    breaks(&records, &[]);
    confirm(&mut records, 6.505, 7, &["near"]);
    breaks(&records, &[Rule::FalseReceipt]);
}

#[test]
fn a_batch_that_all_have_must_be_confirmed() {
    let mut records = confirmed();
    records.published.get_mut("src").unwrap().pop();
    assert_eq!(breaks(&records, &[Rule::Unconfirmed]).confirmed, 99);
}
