//! As examples/stamp.c.

fn main() -> Result<(), spanclock::Error> {
    let timeout = Some(std::time::Duration::from_secs(10));
    let clock = spanclock::Clock::open(None)?;
    clock.wait_ready(timeout)?;
    let span = clock.now()?;
    let (earliest, latest) = (span.earliest_ns, span.latest_ns);
    clock.wait_past(latest, timeout)?;
    println!(r#"{{"earliest_ns": {earliest}, "latest_ns": {latest}}}"#);
    Ok(())
}
