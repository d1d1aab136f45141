//! The crate, on the live cluster that run.py starts.

use std::collections::{BTreeMap, HashSet};
use std::future::{pending, Future};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::sync::mpsc::{sync_channel, SyncSender};
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, UNIX_EPOCH};
use std::{env, fs, thread};

use spanclock::{Clock, Error, Id, RemoteClock, Scope};

const LONG: Duration = Duration::from_secs(30);

fn path_in(variable: &str) -> PathBuf {
    env::var_os(variable).expect("run.py sets it").into()
}

fn ready_clock(variable: &str, scope: &str) -> Clock {
    let clock = Clock::open_scope(Some(&path_in(variable)), scope).unwrap();
    clock.wait_ready(Some(LONG)).unwrap();
    clock
}

fn on_four_threads<T: Send>(work: impl Fn() -> T + Sync) -> [T; 4] {
    thread::scope(|scope| [(); 4].map(|()| scope.spawn(&work)).map(|run| run.join().unwrap()))
}

#[test]
fn commit_wait_orders_ids_on_two_hosts() {
    for scope in ["cluster", "site"] {
        let here = ready_clock("SPANCLOCK_PAGE", scope);
        let there = ready_clock("OTHER_PAGE", scope);
        on_four_threads(|| {
            for _ in 0..50 {
                let (span, id) = (here.now().unwrap(), here.next_id().unwrap());
                assert!(!there.now().unwrap().before(span));
                here.wait_past(id.time_ns(), None).unwrap();
                assert!(span.before(here.now().unwrap()));
                assert!(there.now().unwrap().latest_ns > id.time_ns());
            }
        });
    }
}

#[test]
fn ids_rise_and_never_repeat() {
    let clock = Clock::open(None).unwrap();
    let made = on_four_threads(|| {
        let mut ids = vec![Id::default(); 20_000];
        for chunk in ids.chunks_mut(4) {
            chunk[0] = clock.next_id().unwrap();
            clock.fill_ids(&mut chunk[1..]).unwrap();
        }
        assert!(ids.windows(2).all(|pair| pair[0] < pair[1]));
        ids
    });
    assert_eq!(made.iter().flatten().collect::<HashSet<_>>().len(), 80_000);
    let ahead = Id::new(clock.now().unwrap().latest_ns + 100_000_000, 0).unwrap();
    assert!(clock.next_id_after(ahead).unwrap() > ahead);
}

#[test]
fn an_id_comes_with_its_span() {
    let clock = Clock::open(None).unwrap();
    let (before, (id, span)) = (clock.now().unwrap(), clock.next_id_span().unwrap());
    assert!(!span.before(before) && !clock.now().unwrap().before(span));
    assert!(id.time_ns() >= span.latest_ns);
    let ahead = Id::new(id.time_ns() + 100_000_000, 0).unwrap();
    assert!(clock.next_id_span_after(ahead).unwrap().0 > ahead);
}

#[test]
fn ids_have_text_and_uuids() {
    let id = Id::new(1_645_557_742_000_999_999, 0xabc).unwrap();
    assert_eq!(id.to_string(), "2022-02-22T19:22:22.000999999Z-00000000000abc");
    assert_eq!(u128::from_be_bytes(id.to_uuid()), 0x017f22e2_79b0_7f42_8fc0_000000000abc);
    assert_eq!(id.to_string().parse(), Ok(id));
    assert_eq!(Id::from_uuid(id.to_uuid()), Ok(id));
    assert_eq!(format!("{id}\0").parse::<Id>(), Err(Error::ARGUMENT));
    assert_eq!(Id::from_uuid([0; 16]), Err(Error::ARGUMENT));
    assert_eq!(Id::new(-1, 0), Err(Error::ARGUMENT));
}

#[test]
fn readings_name_their_timescales() {
    let clock = ready_clock("SPANCLOCK_PAGE", "site");
    let all: Vec<_> = clock.read_all().unwrap().collect();
    assert_eq!(
        all.iter().map(|one| one.timescale.scope).collect::<Vec<_>>(),
        [Scope::Cluster, Scope::Site]
    );
    assert!(all[0].timescale.to_string().ends_with("/cluster"));
    clock.wait_past(all[1].span.latest_ns + 20_000_000, Some(LONG)).unwrap();
    let later = clock.read().unwrap();
    assert!(all[1].before(later) && !all[0].before(later));
    assert_eq!(clock.scope_name(Scope::Site).ok(), env::var("SITE").ok());
    assert_eq!(clock.scope_name(Scope::Region), Err(Error::NO_SCOPE));
}

type Wait<'clock> = Pin<Box<dyn Future<Output = Result<(), Error>> + Send + 'clock>>;

/// Polls with a waker that sends `number`.
fn poll(wait: &mut Wait, number: i64, woken: &SyncSender<i64>) -> Poll<Result<(), Error>> {
    struct Sends(i64, SyncSender<i64>);
    impl Wake for Sends {
        fn wake(self: Arc<Self>) {
            self.1.send(self.0).unwrap();
        }
    }
    let waker = Waker::from(Arc::new(Sends(number, woken.clone())));
    wait.as_mut().poll(&mut Context::from_waker(&waker))
}

#[test]
fn waits_ride_out_a_refusal_and_wake_in_order_unless_dropped() {
    let clock = Clock::open(None).unwrap();
    let (sender, woken) = sync_channel(1000);
    let start = clock.now().unwrap().latest_ns + 30_000_000;
    clock.set_limit(Duration::from_nanos(1)).unwrap();
    let mut waits = BTreeMap::new();
    for time in (0..1000).map(|n| start + n * 7919 % 1000 * 10_000) {
        let mut wait: Wait = Box::pin(clock.wait_past_async(time, |_| pending::<()>()));
        assert_eq!(poll(&mut wait, 0, &sender), Poll::Pending);
        assert_eq!(poll(&mut wait, time, &sender), Poll::Pending);
        waits.insert(time, wait);
    }
    waits.retain(|time, _| time % 30_000 >= 10_000);
    assert!(woken.recv_timeout(Duration::from_millis(10)).is_err());
    clock.set_limit(LONG).unwrap();
    for (time, mut wait) in waits {
        assert_eq!(woken.recv_timeout(LONG), Ok(time));
        assert!(clock.now().unwrap().earliest_ns > time);
        assert_eq!(poll(&mut wait, 0, &sender), Poll::Ready(Ok(())));
    }
}

#[test]
fn a_lone_wait_is_ready_only_once_it_is_past() {
    let clock = ready_clock("SPANCLOCK_PAGE", "cluster");
    let (sender, woken) = sync_channel(1000);
    for _ in 0..50 {
        let time = clock.now().unwrap().latest_ns + 1_000_000;
        let mut wait: Wait = Box::pin(clock.when_past(time));
        while poll(&mut wait, 0, &sender) != Poll::Ready(Ok(())) {
            woken.recv_timeout(LONG).unwrap();
        }
        assert!(clock.now().unwrap().earliest_ns > time);
    }
}

#[test]
fn an_error_ends_the_waits_but_not_the_clock() {
    let page = Path::new("link");
    let clock = Clock::open(Some(page)).unwrap();
    let (sender, woken) = sync_channel(10);
    let wait_beside = |event: &dyn Fn()| {
        let mut wait: Wait = Box::pin(clock.when_past(0));
        assert_eq!(poll(&mut wait, 1, &sender), Poll::Pending);
        event();
        woken.recv_timeout(LONG).unwrap();
        poll(&mut wait, 1, &sender)
    };
    assert_eq!(wait_beside(&|| fs::create_dir(page).unwrap()), Poll::Ready(Err(Error::BAD_PAGE)));
    fs::remove_dir(page).unwrap();
    assert_eq!(wait_beside(&|| symlink(path_in("OTHER_PAGE"), page).unwrap()), Poll::Ready(Ok(())));
}

#[test]
fn errors_are_named() {
    assert_eq!(Clock::open(Some(Path::new("."))).unwrap_err(), Error::BAD_PAGE);
    assert_eq!(Clock::open_scope(None, "nowhere").unwrap_err(), Error::NO_SCOPE);
    assert_eq!(Clock::open_scope(None, "site\0").unwrap_err(), Error::ARGUMENT);
    let clock = Clock::open(None).unwrap();
    assert_eq!(clock.doubtful(), Ok(None));
    assert_eq!(clock.wait_past(i64::MAX, Some(Duration::ZERO)), Err(Error::TIMEOUT));
    clock.set_limit(Duration::from_micros(1)).unwrap();
    assert!(clock.now().unwrap_err().to_string().contains("limit"));
    let remote = RemoteClock::open(Some(Path::new("absent.toml"))).unwrap_err();
    assert!(remote.error == Error::CONFIG && remote.reason.contains("absent.toml"));
}

#[test]
fn remote_reads_agree_with_local_ones() {
    for scope in ["cluster", "site"] {
        let clock = ready_clock("SPANCLOCK_PAGE", scope);
        let remote = RemoteClock::open_scope(Some(&path_in("AGENT_CONFIG")), scope).unwrap();
        assert_eq!(remote.read(LONG).unwrap().timescale, clock.read().unwrap().timescale);
        on_four_threads(|| {
            let (before, span) = (clock.now().unwrap(), remote.now(LONG).unwrap());
            assert!(!span.before(before) && !clock.now().unwrap().before(span));
        });
    }
}

#[test]
fn remote_ids_and_waits_keep_order_with_local_ones() -> Result<(), Error> {
    let clock = ready_clock("SPANCLOCK_PAGE", "cluster");
    let remote = RemoteClock::open(Some(&path_in("AGENT_CONFIG"))).unwrap();
    let local = clock.next_token(None)?;
    let far = remote.next_token(Some(&local.text), LONG)?.id;
    assert!(local.id < far && far < remote.next_id(LONG)?);
    remote.wait_past(far.time_ns() + 20_000_000, LONG)?;
    assert!(clock.now()?.latest_ns > far.time_ns() + 20_000_000);
    assert_eq!(remote.next_token(Some(""), LONG), Err(Error::BAD_TOKEN));
    assert_eq!(remote.wait_past(i64::MAX, Duration::from_millis(10)), Err(Error::TIMEOUT));
    Ok(())
}

#[test]
fn utc_is_that_of_the_reference() {
    let ahead = Duration::from_secs(env::var("UTC_AHEAD_S").unwrap().parse().unwrap());
    let truth = || (UNIX_EPOCH.elapsed().unwrap() + ahead).as_nanos() as i64;
    let clock = ready_clock("SPANCLOCK_PAGE", "site");
    let remote = RemoteClock::open(Some(&path_in("AGENT_CONFIG"))).unwrap();
    let before = truth();
    for utc in [clock.now_utc().unwrap(), remote.now_utc(LONG).unwrap()] {
        assert!(utc.earliest_ns <= truth() && before <= utc.latest_ns);
        assert!(utc.half_width() <= Duration::from_millis(250));
    }
}

#[test]
fn a_writer_and_a_wait_follow_a_fake_clock() -> Result<(), Error> {
    let fake = spanclock::FakeClock::new(1000, Duration::from_nanos(5))?;
    let writer = spanclock::Writer::new(&fake.clock)?;
    fake.widen(Duration::from_nanos(10))?;
    let id = writer.begin()?;
    assert_eq!(fake.clock.wait_past(id.time_ns(), Some(Duration::ZERO)), Err(Error::TIMEOUT));
    fake.advance(Duration::from_nanos(21))?;
    fake.clock.wait_past(id.time_ns(), Some(LONG))?;
    assert_eq!(writer.watermark(), Ok(1009));
    writer.end(id)?;
    assert_eq!(writer.end(id), Err(Error::ARGUMENT));
    fake.set(2000)?;
    assert_eq!(writer.watermark(), Ok(1989));
    fake.begin_era()?;
    assert_eq!(fake.clock.read()?.timescale.era, 2);
    fake.refuse(Some(Error::CLOCK_BREAK))?;
    assert_eq!(writer.watermark(), Err(Error::CLOCK_BREAK));
    Ok(())
}

#[test]
fn tokens_rise_and_convert_between_a_fake_clocks_scopes() -> Result<(), Error> {
    const START: i64 = 1_000_000_000;
    let cluster = spanclock::FakeClock::new(START, Duration::from_nanos(50))?;
    let east =
        cluster.add_scope(spanclock::Scope::Region, "east", -1000, Duration::from_nanos(10))?;
    let first = cluster.clock.next_token(None)?.text;
    let behind = spanclock::FakeClock::new(START, Duration::ZERO)?;
    assert_eq!(behind.clock.next_token(Some(&first))?.id.time_ns(), START + 51);
    let bounds = east.clock.convert(&first)?;
    assert!((-1020..=-1010).contains(&(bounds.earliest_ns - START)));
    assert!((-890..-880).contains(&(bounds.latest_ns - START)));
    assert_eq!(east.clock.next_token(Some(&first)), Err(Error::FOREIGN_TOKEN));
    for bad in [String::new(), format!("{first}\0"), format!("{first}.{first}")] {
        assert_eq!(east.clock.convert(&bad), Err(Error::BAD_TOKEN));
    }
    Ok(())
}
