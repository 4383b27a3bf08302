//! Batches that are for some receivers alone.

use super::*;

/// Every batch is for the group of `near` alone, and `far` passes each over.
fn addressed() -> Records {
    let traffic = "groups = { north = 'near' }\ntraffic = { audiences = [{ to = ['north'], weight = 1 }], ";
    let mut records = clean_run(&MESH.replace("traffic = { ", traffic));
    records.received.get_mut("far").unwrap().iter_mut().for_each(pass);
    records
}

fn pass(line: &mut Stamped<Received>) {
    if let Got::Batch { seq, .. } = line.what.got {
        line.what.got = Got::Passed { first: seq, next: seq + 1 };
    }
}

fn broken(records: &Records) -> Vec<Rule> {
    check(records).broken.into_keys().collect()
}

#[test]
fn a_receiver_gets_all_of_its_own_batches_and_no_others() {
    let mut records = addressed();
    assert_eq!(broken(&records), []);
    records.received.get_mut("far").unwrap()[7] = near(&mut records.clone())[7].clone();
    assert_eq!(broken(&records), [Rule::Wrong]);
    let mut records = addressed();
    pass(&mut near(&mut records)[7]);
    assert_eq!(broken(&records), [Rule::OutOfOrder, Rule::Missing]);
}

#[test]
fn a_change_of_groups_leaves_a_batch_open_only_for_a_while_and_unless_the_source_has_said() {
    let mut records = addressed();
    records.faults.push(at(50.0, Effect::Regroup { group: "north".into(), nodes: vec!["near".into()] }));
    assert_eq!(broken(&records), [Rule::Wrong]);
    near(&mut records)[52..].iter_mut().for_each(pass);
    assert_eq!(broken(&records), []);
    let said = Published::Addressed { request: 52, receivers: vec!["near".into()] };
    records.published.get_mut("src").unwrap().push(at(52.0, said));
    assert_eq!(broken(&records), [Rule::OutOfOrder, Rule::Missing]);
}
