//! Times the Rust crate. tests/bindings/run.py starts a cluster for it.

use std::time::{Instant, SystemTime};

use spanclock::{Clock, Id};

/// The median of several rounds. The calls are foreign, so none can be optimized away.
fn time<T>(name: &str, mut call: impl FnMut() -> T) {
    const CALLS: u32 = 200_000;
    let mut rounds = [(); 21].map(|()| {
        let start = Instant::now();
        (0..CALLS).for_each(|_| drop(call()));
        start.elapsed()
    });
    rounds.sort();
    println!("| Rust | {name} | {:.0} |", rounds[10].as_secs_f64() * 1e9 / f64::from(CALLS));
}

fn main() -> Result<(), spanclock::Error> {
    let clock = Clock::open(None)?;
    let mut batch = [Id::default(); 16];
    time("`SystemTime::now`", SystemTime::now);
    time("`now`", || clock.now().unwrap());
    time("`now_utc`", || clock.now_utc().unwrap());
    time("`next_id`", || clock.next_id().unwrap());
    time("`fill_ids`, for 16", || clock.fill_ids(&mut batch).unwrap());
    let writer = spanclock::Writer::new(&clock)?;
    time("`begin` and `end`", || writer.end(writer.begin().unwrap()).unwrap());
    time("`watermark`", || writer.watermark().unwrap());
    Ok(())
}
