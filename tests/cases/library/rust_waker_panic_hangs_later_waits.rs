use std::future::Future;
use std::sync::{mpsc, Arc, Mutex};
use std::task::{Context, Wake, Waker};
use std::time::Duration;

/// As in the textbook executors: waking sends to the executor's channel, and expects it to be there.
struct Task(Mutex<mpsc::Sender<()>>);

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        self.0.lock().unwrap().send(()).expect("the executor runs");
    }
}

fn main() {
    let words: Vec<String> = std::env::args().collect();
    let clock = spanclock::Clock::open(Some(words[1].as_ref())).unwrap();
    let start = |ahead_ns| {
        let (sender, receiver) = mpsc::channel();
        let waker = Waker::from(Arc::new(Task(Mutex::new(sender))));
        let mut wait = Box::pin(clock.when_past(clock.next_id().unwrap().time_ns() + ahead_ns));
        assert!(wait.as_mut().poll(&mut Context::from_waker(&waker)).is_pending());
        (wait, receiver)
    };
    let (_first, executor) = start(50_000_000);
    let _kept = (words.len() > 2).then_some(executor);
    std::thread::sleep(Duration::from_millis(200));
    let (_second, other_executor) = start(0);
    let woken = other_executor.recv_timeout(Duration::from_secs(5)).is_ok();
    println!(
        "a later commit wait on another executor was {}",
        if woken { "woken" } else { "not woken in 5 s" }
    );
    std::process::exit(!woken as i32);
}
