//! What each t costs on one thread, for batches of 48,000 bytes: `cargo bench -p rankcast-codec --bench choice_of_t`.

use rankcast_codec::{
    Engine, Shape,
    bench::{BATCH_LEN, Bench, WrongResult, median},
};

const SAMPLES: usize = 1000;

fn main() -> Result<(), WrongResult> {
    println!("median µs at k = 36, on the {} engine", Engine::best().name());
    println!("t   n  packet  encode     mix   clean  rank 2  rank t");
    for t in [2, 4, 7] {
        let shape = Shape::for_len(36, t, BATCH_LEN).expect("each shape is in range");
        let mut bench = Bench::new(Engine::best(), shape, BATCH_LEN);
        print!("{t} {:3} {:7}", shape.n, shape.packet_len());
        print!("{:8.1}{:8.1}", median(SAMPLES, || bench.encode())?, median(SAMPLES, || bench.recode())?);
        for rank in [0, 2, t] {
            print!("{:8.1}", median(SAMPLES, || bench.decode(shape.n, rank))?);
        }
        println!();
    }
    Ok(())
}
