//! `publish`, `subscribe` and `verify`.

use std::fs;

use rustix::process::Signal;

use crate::grid::{Grid, Running, eventually, noise};

#[test]
fn bytes_cross_the_mesh_exactly() {
    let grid = Grid::running();
    let sent = noise(100 * 48_000 + 1);
    let acknowledged = grid.pipe("publish source-1 --format chunks --timeout 50s", &sent);
    assert!(acknowledged.ends_with(b"committed 100\ncommitted 101\n"));
    for receiver in ["receiver-1", "receiver-2"] {
        assert!(
            grid.pipe(&format!("subscribe {receiver} --from oldest --count 101 --format raw"), b"") == sent
        );
    }

    let framed = grid.pipe("subscribe receiver-1 --from oldest --count 101 --format framed", b"");
    grid.pipe("publish source-1 --format framed", &framed);
    assert!(grid.pipe("subscribe receiver-2 --from oldest --count 202 --format raw", b"") == sent.repeat(2));
}

#[test]
fn both_ends_resume_with_no_repeat_and_no_skip() {
    let mut grid = Grid::running();
    let publish = "publish source-1 --format lines --id order-7 --resume --timeout 50s";
    grid.pipe(publish, b"a\nb\n");
    assert_eq!(grid.pipe(publish, b"a\nb\nc\nd\n"), b"committed 3\ncommitted 4\n");

    let subscribe = "subscribe receiver-1 --position place --from oldest --format lines";
    assert_eq!(grid.ok(&format!("{subscribe} --count 1")), "a\n");
    let out = fs::File::create(grid.path("out")).unwrap();
    let mut follower = Running(grid.command(subscribe).stdout(out).spawn().unwrap());
    eventually("the rest", || grid.read("out") == "b\nc\nd\n");
    grid.fails(subscribe, "another subscriber uses");
    grid.kill("receiver-1");
    grid.publish("e");
    grid.start("receiver-1");
    eventually("the next", || grid.read("out") == "b\nc\nd\ne\n");
    follower.signal(Signal::TERM);
    assert!(follower.wait().success());

    grid.publish("f");
    assert_eq!(grid.ok("subscribe receiver-2 --position place --count 1"), "f");
    assert!(grid.read("place").ends_with("/north/7\n"));
}

#[test]
fn stale_batches_are_marked_or_left_out() {
    let grid = Grid::running();
    grid.pipe("publish source-1 --valid-for 0ms --timeout 50s", b"late");
    grid.pipe("publish source-1 --valid-for 1h", b"fresh");
    let subscribe = "subscribe receiver-1 --from oldest --count 2";
    assert_eq!(grid.ok(subscribe), "fresh\n");
    assert_eq!(grid.ok(&format!("{subscribe} --stale")), "late\nfresh\n");
    assert_eq!(grid.ok(&format!("{subscribe} --max-age 0s")), "");
    assert_eq!(grid.ok(&format!("{subscribe} --max-age 1h")), "fresh\n");
    let json = grid.ok(&format!("{subscribe} --format json"));
    let events = json.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
    let marks: Vec<_> = events.filter_map(|event| event["stale"].as_bool()).collect();
    assert_eq!(marks, [true, false]);
}

#[test]
fn a_saved_batch_can_be_verified_with_nothing_running() {
    let mut grid = Grid::running();
    grid.publish("open");
    grid.ok("subscribe receiver-1 --from oldest --count 1 --out saved --headers");
    grid.kill("source-1 receiver-1 monitor");
    let [batch, header] = ["batch", "header"].map(|kind| format!("saved/north-{:020}.{kind}", 1));
    let report = grid.ok(&format!("verify {batch}"));
    assert!(report.contains("batch 1 of stream north") && report.contains("source-1"), "{report}");

    grid.ok("init other");
    grid.fails(&format!("verify {batch} --topology other"), "NOT VERIFIED");
    grid.write("altered", "shut");
    grid.fails(&format!("verify altered --header {header}"), "NOT VERIFIED");
    grid.fails(&format!("verify {batch} --header altered"), "not a header");
    let mut damaged = fs::read(grid.path(&header)).unwrap();
    *damaged.last_mut().unwrap() ^= 1;
    grid.write(&header, damaged);
    grid.fails(&format!("verify {batch}"), "NOT VERIFIED");
}

#[test]
fn bad_input_is_refused_with_its_cause() {
    let mut grid = Grid::running();
    grid.write("fine", "fine");
    grid.write("large", noise(49_153));
    grid.fails("publish source-1", "it is empty");
    grid.fails("publish source-1 fine large", "larger than a batch's 49152 bytes");
    grid.fails("publish source-1 fine absent", "cannot read absent");
    grid.fails("publish relay-1 fine", "not a source");
    grid.fails("publish nowhere fine", "does not exist");
    grid.fails(&format!("publish source-1 fine --id {}", "x".repeat(65)), "1 to 64 bytes");
    grid.publish("first");
    grid.delivers("receiver-1", "first");

    let long_line = grid.run("publish source-1 --format lines", &[b"second\n", &[b'x'; 50_000][..]].concat());
    assert!(long_line.err.contains("line 2 is longer"), "{}", long_line.err);
    assert_eq!((long_line.status.code(), &long_line.out[..]), (Some(1), &b"committed 2\n"[..]));

    grid.fails("subscribe receiver-1", "--from");
    grid.fails(
        &format!("subscribe receiver-1 --stream north --from {}/south/1", "00".repeat(16)),
        "no position for",
    );
    grid.fails("subscribe receiver-1 --from now --stream south", "it takes north");
    grid.fails("subscribe relay-1 --from now", "subscribe at a receiver");
    grid.fails(&format!("subscribe receiver-1 --from {}/north/1", "00".repeat(16)), "from deployment");
    grid.ok("subscribe receiver-1 --position place --from oldest --count 1");
    grid.edit("place", "/north/2", "/north/1000");
    grid.fails("subscribe receiver-1 --position place", "1000");
    grid.write("place", "\n7\n");
    grid.fails("subscribe receiver-1 --position place", "place:2");

    grid.kill("keeper-1 keeper-2");
    grid.fails("publish source-1 fine --timeout 1s", "keeper");
    grid.kill("source-1 receiver-1");
    grid.fails("publish source-1 fine --timeout 0s", "check that it is running");
    grid.fails("subscribe receiver-1 --from now", "check that it is running");
}
