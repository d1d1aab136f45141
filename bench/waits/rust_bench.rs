//! The Rust side of run.py, which describes the loads and the output. Each event or waiter is a
//! task, on an executor of two threads that is written out here so that no crate is needed.

use std::future::Future;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{sync_channel, SyncSender};
use std::sync::{Arc, Mutex};
use std::task::{Context, Wake, Waker};
use std::time::{Duration, Instant};
use std::{env, process, thread};

use spanclock::Clock;

struct Task {
    future: Mutex<Pin<Box<dyn Future<Output = ()> + Send>>>,
    worker: &'static SyncSender<Arc<Task>>,
}

impl Task {
    fn run(self: Arc<Self>) {
        let waker = Waker::from(self.clone());
        let _ = self.future.lock().unwrap().as_mut().poll(&mut Context::from_waker(&waker));
    }
}

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        self.worker.send(self).unwrap();
    }
}

struct Bench {
    clock: Clock,
    late_us: Vec<AtomicU64>,
    counting: AtomicBool,
}

impl Bench {
    async fn events(&self, again: bool) {
        loop {
            let time = self.clock.next_id().unwrap().time_ns();
            self.clock.when_past(time).await.unwrap();
            let late = self.clock.now().unwrap().earliest_ns - time;
            assert!(late > 0, "a wait ended early");
            if self.counting.load(Relaxed) {
                self.late_us[(late as usize / 1000).min(self.late_us.len() - 1)]
                    .fetch_add(1, Relaxed);
            }
            if !again {
                return;
            }
        }
    }

    /// Starts tasks as they are due, and runs those that are woken.
    fn work(&'static self, a_second: u64, most: u64, again: bool) {
        let (sender, woken) = sync_channel::<Arc<Task>>(1 << 20);
        let worker = &*Box::leak(Box::new(sender));
        let (start, mut made) = (Instant::now(), 0);
        while made < most {
            let elapsed = start.elapsed().as_micros() as u64;
            let part = elapsed % 20_000;
            let even = if part < 5000 { 2 * part } else { 10_000 + (part - 5000) * 2 / 3 };
            while made < most.min((elapsed - part + even) * a_second / 1_000_000) {
                Arc::new(Task { future: Mutex::new(Box::pin(self.events(again))), worker }).run();
                made += 1;
                woken.try_iter().take(2).for_each(Task::run);
            }
            woken.recv_timeout(Duration::from_micros(1)).into_iter().for_each(Task::run);
            woken.try_iter().take(100).for_each(Task::run);
        }
        woken.into_iter().for_each(Task::run);
    }
}

fn main() {
    std::panic::set_hook(Box::new(|panic| {
        eprintln!("{panic}");
        process::exit(1)
    }));
    let arguments: Vec<String> = env::args().collect();
    let number: u64 = arguments[2].parse().unwrap();
    let bench: &Bench = Box::leak(Box::new(Bench {
        clock: Clock::open(None).unwrap(),
        late_us: (0..1_000_000).map(|_| AtomicU64::new(0)).collect(),
        counting: AtomicBool::new(false),
    }));
    for share in [number / 2, number - number / 2] {
        match arguments[1].as_str() {
            "waiters" => thread::spawn(move || bench.work(share * 50, share, true)),
            _ => thread::spawn(move || bench.work(share, u64::MAX, false)),
        };
    }
    thread::sleep(Duration::from_millis(500));
    println!("start");
    bench.counting.store(true, Relaxed);
    thread::sleep(Duration::from_secs(arguments[4].parse().unwrap()));
    bench.counting.store(false, Relaxed);
    println!("end");
    for (us, count) in bench.late_us.iter().map(|count| count.load(Relaxed)).enumerate() {
        if count > 0 {
            println!("{us} {count}");
        }
    }
}
