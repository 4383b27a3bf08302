//! `addressed_only = true`, as an operator, a publisher and a subscriber meet it.

use crate::grid::{Grid, noise};

#[test]
fn such_a_receiver_resumes_confirms_and_answers_on_a_sealed_stream_through_a_failover() {
    let mut grid = Grid::running();
    grid.edit("topology.toml", "name = \"receiver-1\"\n", "name = \"receiver-1\"\naddressed_only = true\n");
    grid.edit("topology.toml", "name = \"north\"\n", "name = \"north\"\nsealed = true\n");
    grid.ok("topology apply --yes --wait 50s");
    let publish = |grid: &Grid, options: &str, input: &[u8]| {
        grid.pipe(&format!("publish source-1 --standby standby-1 --timeout 50s {options}"), input)
    };
    let take = |grid: &Grid, count: usize| {
        grid.ok(&format!("subscribe receiver-1 --consumer c --from oldest --exec cat --count {count}"))
    };

    publish(&grid, "--to receiver-2 --format chunks --size 40000", &noise(400_000));
    publish(&grid, "--to receiver-1 --format lines --wait all", b"a\nb");
    assert_eq!(take(&grid, 2), "ab");

    grid.kill("receiver-1");
    publish(&grid, "--to receiver-2", b"other");
    publish(&grid, "--to all", b"c");
    grid.kill("source-1");
    publish(&grid, "--to receiver-2", b"other");
    publish(&grid, "--to receiver-1", b"d");
    grid.start("receiver-1");
    assert_eq!(take(&grid, 2), "cd");

    grid.ok("subscribe receiver-1 --from oldest --count 4 --out saved --headers");
    assert!(grid.ok("verify saved/north-00000000000000000012.batch").contains("to         receiver-1\n"));
    let _echo = grid.spawn("subscribe receiver-1 --consumer c --exec cat --reply");
    publish(&grid, "--to receiver-2", b"other");
    let reply = publish(&grid, "--to receiver-1 --replies --wait all --taken-by c", b"status");
    assert!(str::from_utf8(&reply).unwrap().contains("\"status\""));
}
