//! Topology format 6, at which nodes ask and serve by key.

use rankcast_topology::{Format, Sample};
use rankcast_wire::api::Start;

use crate::{
    chain,
    liar::Liar,
    ring,
    world::{Input, World, ms, secs},
};

/// The world checks that no node says a newer word.
fn at_format_6(mut sample: Sample) -> Sample {
    sample.draft.format = Some(Format::Six);
    sample
}

/// Messages are dropped, and frames lost, on top of an outage of 20 s.
#[test]
fn an_outage_is_made_up_by_messages_by_frames_and_in_bundles() {
    for (declared, rate, len, bundles) in
        [(100, 100, 1000, false), (1000, 200, 48_000, false), (100, 400, 20, true)]
    {
        let mut sample = at_format_6(chain());
        sample.draft.streams[0].rate = declared.max(rate);
        let mut world = World::new(&sample, 1);
        (world.live.loss, world.drops, world.frame_loss, world.log.bundles) = (0.01, 0.01, 0.01, bundles);
        let x = world.subscribe("x", Start::At(1));
        for (cut, seconds) in [(false, 1), (true, 20), (false, 20)] {
            world.set_cut("a--b", cut);
            world.live.cut = [world.id("x"), world.id("y")].into_iter().filter(|_| cut).collect();
            world.load(rate, len, secs(seconds));
        }
        world.run(secs(3));
        world.assert_complete(x);
        assert!(world.wants_live("x") && (world.framed > 0) == (declared == 1000));
    }
}

#[test]
fn repair_goes_round_a_liar() {
    for liar in [Liar::Withholds, Liar::Corrupts(12), Liar::Drips(secs(1)), Liar::Garbles] {
        let mut world = World::new(&at_format_6(ring()), 1);
        world.liars.insert(world.id("r1"), liar);
        (world.live.loss, world.live.hints) = (0.3, true);
        let x = world.subscribe("x", Start::At(1));
        world.load(100, 1000, secs(10));
        world.run(secs(1));
        world.assert_complete(x);
        assert!(world.clients[x].slowest(0) < ms(500), "{liar:?}: {:?}", world.clients[x].slowest(0));
    }
}

#[test]
fn a_catch_up_goes_on_while_the_format_is_raised_node_by_node() {
    for order in [["x", "b", "a", "s"], ["s", "a", "b", "x"]] {
        let mut sample = at_format_6(chain());
        let mut world = World::new(&sample, 1);
        world.load(100, 1000, secs(20));
        let x = world.subscribe("x", Start::At(1));
        sample.draft.format = Some(Format::Seven);
        world.mesh = sample.after(&world.mesh);
        for name in order {
            world.load(100, 1000, secs(1));
            world.input(world.id(name), Input::Mesh(world.mesh.clone()));
        }
        world.load(100, 1000, secs(4));
        world.assert_complete(x);
    }
}
