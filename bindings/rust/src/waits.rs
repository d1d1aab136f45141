//! A `spanclock_queue` whose tags stand for futures, and the thread that wakes them. A woken
//! future reads the clock itself, and so learns both that its time is past and any error.

use std::collections::VecDeque;
use std::future::Future;
use std::os::raw::c_void;
use std::panic::{self, AssertUnwindSafe};
use std::pin::Pin;
use std::sync::atomic::{AtomicPtr, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Waker};
use std::time::Duration;
use std::{mem, ptr, thread};

use crate::error::{check, written};
use crate::{ffi, Clock, Error};

/// Owns the clock's handle, so that the thread can keep it open for as long as the queue.
#[derive(Debug)]
pub struct Waits {
    clock: ffi::Handle,
    /// Null until the first wait, which opens it under `opening`.
    queue: AtomicPtr<c_void>,
    opening: Mutex<()>,
    /// Each thread uses one, so that they seldom share a lock.
    tables: [Mutex<Table>; TABLES],
}

const TABLES: usize = 16;

/// Waking a runtime's thread on an idle CPU may take this long. So a clock's only wait is woken that
/// much early, by a second tag with the bit `EARLY`, and yields in a loop until it is past.
const WAKE_TIME: Duration = Duration::from_micros(150);
const EARLY: u64 = 1 << 31;

/// Wakers are called and dropped outside its lock, because either may run a task's code.
#[derive(Debug, Default)]
#[repr(align(128))]
struct Table {
    /// The low half of a tag is `place * TABLES + table`. The high half counts the place's uses.
    places: Vec<(u64, Option<Waker>)>,
    /// The oldest is used first, so that both threads go through the places in order.
    free: VecDeque<usize>,
}

impl Table {
    fn len(&self) -> usize {
        self.places.len() - self.free.len()
    }

    fn insert(&mut self, table: usize, waker: Waker) -> u64 {
        let place = self.free.pop_front().unwrap_or_else(|| {
            self.places.push(((self.places.len() * TABLES + table) as u64, None));
            self.places.len() - 1
        });
        let (tag, room) = &mut self.places[place];
        *room = Some(waker);
        *tag
    }

    fn get(&mut self, tag: u64) -> Option<&mut Waker> {
        let (own, waker) = &mut self.places[tag as u32 as usize / TABLES];
        waker.as_mut().filter(|_| *own == tag)
    }

    fn remove(&mut self, tag: u64) -> Option<Waker> {
        self.get(tag)?;
        let place = tag as u32 as usize / TABLES;
        self.free.push_back(place);
        mem::replace(&mut self.places[place], (tag.wrapping_add(1 << 32), None)).1
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Some executors' wakers panic once the executor has gone. Other waits still need this thread.
fn wake(waker: Waker) {
    let _ = panic::catch_unwind(AssertUnwindSafe(|| waker.wake()));
}

// SAFETY: the library's handles may be shared between threads.
unsafe impl Send for Waits {}
unsafe impl Sync for Waits {}

// SAFETY, for every call below: the clock and the queue are open until `drop`, and only one thread
// takes from the queue.
impl Waits {
    pub fn new(clock: ffi::Handle) -> Arc<Self> {
        let (queue, opening, tables) = Default::default();
        Arc::new(Self { clock, queue, opening, tables })
    }

    /// Lets the thread exit.
    pub fn shut_down(&self) {
        unsafe { ffi::spanclock_queue_shutdown(self.queue()) }
    }

    fn queue(&self) -> ffi::Handle {
        self.queue.load(Ordering::Acquire)
    }

    fn table_of(&self, tag: u64) -> MutexGuard<'_, Table> {
        lock(&self.tables[tag as usize % TABLES])
    }

    fn has_one_wait(&self) -> bool {
        self.tables.iter().map(|table| lock(table).len()).sum::<usize>() == 1
    }

    fn open(self: &Arc<Self>) -> Result<(), Error> {
        let _opening = lock(&self.opening);
        if self.queue().is_null() {
            let mut queue = ptr::null_mut();
            check(unsafe { ffi::spanclock_queue_open(self.clock, &mut queue) })?;
            let waits = Arc::clone(self);
            let builder = thread::Builder::new().name("spanclock-waits".into());
            if builder.spawn(move || waits.release()).is_err() {
                unsafe { ffi::spanclock_queue_close(queue) };
                return Err(Error::SYSTEM);
            }
            self.queue.store(queue, Ordering::Release);
        }
        Ok(())
    }

    fn push(self: &Arc<Self>, time_ns: i64, waker: &Waker) -> Result<u64, Error> {
        static THREADS: AtomicUsize = AtomicUsize::new(0);
        thread_local!(static OWN_TABLE: usize = THREADS.fetch_add(1, Ordering::Relaxed) % TABLES);
        if self.queue().is_null() {
            self.open()?;
        }
        let own = OWN_TABLE.with(|own| *own);
        let mut table = lock(&self.tables[own]);
        let tag = table.insert(own, waker.clone());
        let pushed = check(unsafe { ffi::spanclock_queue_push(self.queue(), time_ns, tag) });
        if pushed.is_err() {
            table.remove(tag);
        } else if table.len() == 1 {
            let early_ns = time_ns.saturating_sub(WAKE_TIME.as_nanos() as i64);
            unsafe { ffi::spanclock_queue_push(self.queue(), early_ns, tag | EARLY) };
        }
        pushed.map(|()| tag)
    }

    fn cancel(&self, tag: u64) -> Option<Waker> {
        let waker = self.table_of(tag).remove(tag)?;
        for tag in [tag, tag | EARLY] {
            unsafe { ffi::spanclock_queue_cancel(self.queue(), tag) };
        }
        Some(waker)
    }

    fn release(&self) {
        drop(lock(&self.opening));
        let mut tags = [0; 1024];
        loop {
            match written(|count| unsafe {
                ffi::spanclock_queue_take(self.queue(), tags.as_mut_ptr(), tags.len(), -1, count)
            }) {
                Ok(count) => self.wake(&tags[..count]),
                Err(Error::CLOSED) => return,
                Err(_) => self.wake_all(),
            }
        }
    }

    fn wake(&self, tags: &[u64]) {
        let mut tables = [(); TABLES].map(|()| None);
        let wakers = tags.iter().filter(|&tag| tag & EARLY == 0).filter_map(|&tag| {
            tables[tag as usize % TABLES].get_or_insert_with(|| self.table_of(tag)).remove(tag)
        });
        let wakers: Vec<_> = wakers.collect();
        drop(tables);
        wakers.into_iter().for_each(wake);
        if let [tag] = *tags {
            if tag & EARLY != 0 && self.has_one_wait() {
                let waker = self.table_of(tag).get(tag & !EARLY).cloned();
                waker.into_iter().for_each(wake);
            }
        }
    }

    fn wake_all(&self) {
        for table in &self.tables {
            let tags: Vec<_> = lock(table).places.iter().map(|place| place.0).collect();
            tags.into_iter().filter_map(|tag| self.cancel(tag)).for_each(wake);
        }
    }
}

impl Drop for Waits {
    fn drop(&mut self) {
        unsafe {
            ffi::spanclock_queue_close(self.queue());
            ffi::spanclock_close(self.clock);
        }
    }
}

/// In the queue from its first poll, even if its time is past, so that it overtakes no other.
pub struct Wait<'clock> {
    clock: &'clock Clock,
    time_ns: i64,
    tag: Option<u64>,
    yielded: bool,
}

impl<'clock> Wait<'clock> {
    pub fn new(clock: &'clock Clock, time_ns: i64) -> Self {
        Self { clock, time_ns, tag: None, yielded: false }
    }
}

impl Future for Wait<'_> {
    type Output = Result<(), Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let waits = &self.clock.1;
        if let Some(tag) = self.tag {
            match self.clock.until_past(self.time_ns) {
                Ok(Duration::ZERO) => {
                    if !self.yielded {
                        self.tag = None; // the thread has removed it, or is about to
                    }
                    return Poll::Ready(Ok(()));
                }
                Ok(left) if left < WAKE_TIME && waits.has_one_wait() => {
                    self.yielded = true;
                    context.waker().wake_by_ref();
                    return Poll::Pending;
                }
                Err(error) if !error.is_refusal() => return Poll::Ready(Err(error)),
                _ => {}
            }
            let waker = context.waker().clone();
            let replaced = waits.table_of(tag).get(tag).map(|old| mem::replace(old, waker));
            if replaced.is_some() {
                return Poll::Pending;
            }
        }
        self.tag = Some(waits.push(self.time_ns, context.waker())?);
        Poll::Pending
    }
}

impl Drop for Wait<'_> {
    fn drop(&mut self) {
        if let Some(tag) = self.tag {
            self.clock.1.cancel(tag);
        }
    }
}
