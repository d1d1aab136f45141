//! Times the Rust crate. tests/bindings/run.py starts a cluster for it.

use std::time::{Duration, Instant, SystemTime};

use spanclock::{Clock, Id, Scope};

fn time<T>(name: &str, call: impl FnMut() -> T) {
    time_rounds_of(200_000, name, call);
}

/// The median of several rounds. The calls are foreign, so none can be optimized away.
fn time_rounds_of<T>(calls: u32, name: &str, mut call: impl FnMut() -> T) {
    let mut rounds = [(); 21].map(|()| {
        let start = Instant::now();
        (0..calls).for_each(|_| drop(call()));
        start.elapsed()
    });
    rounds.sort();
    println!("| Rust | {name} | {:.0} |", rounds[10].as_secs_f64() * 1e9 / f64::from(calls));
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
    let (id, timescale) = (clock.next_id()?, clock.read()?.timescale);
    let text = id.to_string();
    time("`now_monotonic`", || clock.now_monotonic().unwrap());
    let (site, token) = (spanclock::Clock::open_scope(None, "site")?, clock.next_token(None)?.text);
    time("`next_token`, after one", || clock.next_token(Some(&token)).unwrap());
    time("`convert`", || site.convert(&token).unwrap());
    time("`next_id_span`", || clock.next_id_span().unwrap());
    time("`read`", || clock.read().unwrap());
    time("`read_all`", || clock.read_all().unwrap());
    time("`until_past`", || clock.until_past(0).unwrap());
    time("`wait_past`, already past", || clock.wait_past(0, None).unwrap());
    time("`doubtful`", || clock.doubtful().unwrap());
    time("`scope_name`", || clock.scope_name(Scope::Site).unwrap());
    time("`Id::to_string`", || id.to_string());
    time("`Id::from_str`", || text.parse::<Id>().unwrap());
    time("`Id::to_uuid`", || id.to_uuid());
    time("`Timescale::to_string`", || timescale.to_string());
    let config = std::path::PathBuf::from(std::env::var("AGENT_CONFIG").unwrap());
    let remote = spanclock::RemoteClock::open(Some(&config)).unwrap();
    time_rounds_of(200, "a remote `now`", || remote.now(Duration::from_secs(1)).unwrap());
    Ok(())
}
