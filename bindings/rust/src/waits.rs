//! A `spanclock_queue` whose tags stand for futures, and the thread that wakes them. A woken
//! future reads the clock itself, and so learns both that its time is past and any error.

use std::future::Future;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Waker};
use std::time::Duration;
use std::{mem, ptr, thread};

use crate::error::{check, written};
use crate::{ffi, Clock, Error};

/// Owns the clock's handle, so that the thread can keep it open for as long as its queue.
#[derive(Debug)]
pub struct Waits {
    clock: ffi::Handle,
    table: Mutex<Table>,
}

#[derive(Debug)]
struct Table {
    /// Null before the first wait, and after an error. Only the thread closes it, under the lock.
    queue: ffi::Handle,
    /// The low half of a tag is its place here. The high half tells that place's users apart.
    places: Vec<(u64, Option<Waker>)>,
    free: Vec<u32>,
}

impl Table {
    fn insert(&mut self, waker: Waker) -> u64 {
        let place = self.free.pop().unwrap_or_else(|| {
            self.places.push((self.places.len() as u64, None));
            self.places.len() as u32 - 1
        });
        let (tag, room) = &mut self.places[place as usize];
        *room = Some(waker);
        *tag
    }

    fn get(&mut self, tag: u64) -> Option<&mut Waker> {
        let (own, waker) = &mut self.places[tag as u32 as usize];
        waker.as_mut().filter(|_| *own == tag)
    }

    fn remove(&mut self, tag: u64) -> Option<Waker> {
        self.get(tag)?;
        self.free.push(tag as u32);
        mem::replace(&mut self.places[tag as u32 as usize], (tag.wrapping_add(1 << 32), None)).1
    }
}

// SAFETY: the library's handles may be shared between threads.
unsafe impl Send for Waits {}
unsafe impl Sync for Waits {}

// SAFETY, for every call below: the clock is open until `drop`, the queue is open or null while the
// table is locked, and only one thread takes from it.
impl Waits {
    pub fn new(clock: ffi::Handle) -> Arc<Self> {
        let table = Table { queue: ptr::null_mut(), places: Vec::new(), free: Vec::new() };
        Arc::new(Self { clock, table: Mutex::new(table) })
    }

    /// Lets the thread exit.
    pub fn shut_down(&self) {
        let table = self.table();
        unsafe { ffi::spanclock_queue_shutdown(table.queue) }
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.table.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn push(self: &Arc<Self>, time_ns: i64, waker: &Waker) -> Result<u64, Error> {
        let mut table = self.table();
        if table.queue.is_null() {
            let mut queue = ptr::null_mut();
            check(unsafe { ffi::spanclock_queue_open(self.clock, &mut queue) })?;
            let waits = Arc::clone(self);
            let builder = thread::Builder::new().name("spanclock-waits".into());
            if builder.spawn(move || waits.release()).is_err() {
                unsafe { ffi::spanclock_queue_close(queue) };
                return Err(Error::SYSTEM);
            }
            table.queue = queue;
        }
        let tag = table.insert(waker.clone());
        let pushed = check(unsafe { ffi::spanclock_queue_push(table.queue, time_ns, tag) });
        if pushed.is_err() {
            table.remove(tag);
        }
        pushed.map(|()| tag)
    }

    /// Runs until the queue gives an error, and then wakes all that are left. Wakers are called and
    /// dropped outside the lock, because either may run a task's code.
    fn release(&self) {
        let queue = self.table().queue;
        let mut tags = [0; 1024];
        let mut wakers = Vec::new();
        while let Ok(count) = written(|count| unsafe {
            ffi::spanclock_queue_take(queue, tags.as_mut_ptr(), tags.len(), -1, count)
        }) {
            let mut table = self.table();
            wakers.extend(tags[..count].iter().filter_map(|&tag| table.remove(tag)));
            drop(table);
            wakers.drain(..).for_each(Waker::wake);
        }
        let mut table = self.table();
        table.queue = ptr::null_mut();
        unsafe { ffi::spanclock_queue_close(queue) };
        for place in 0..table.places.len() {
            let tag = table.places[place].0;
            wakers.extend(table.remove(tag));
        }
        drop(table);
        wakers.into_iter().for_each(Waker::wake);
    }
}

impl Drop for Waits {
    fn drop(&mut self) {
        unsafe { ffi::spanclock_close(self.clock) }
    }
}

/// In the queue from its first poll, even if its time is past, so that it overtakes no other.
pub struct Wait<'clock> {
    clock: &'clock Clock,
    time_ns: i64,
    tag: Option<u64>,
}

impl<'clock> Wait<'clock> {
    pub fn new(clock: &'clock Clock, time_ns: i64) -> Self {
        Self { clock, time_ns, tag: None }
    }
}

impl Future for Wait<'_> {
    type Output = Result<(), Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let waits = &self.clock.1;
        if let Some(tag) = self.tag {
            match self.clock.until_past(self.time_ns) {
                Ok(Duration::ZERO) => {
                    self.tag = None; // the thread has removed it, or is about to
                    return Poll::Ready(Ok(()));
                }
                Err(error) if !error.is_refusal() => return Poll::Ready(Err(error)),
                _ => {}
            }
            let waker = context.waker().clone();
            let replaced = waits.table().get(tag).map(|old| mem::replace(old, waker));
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
            let mut table = self.clock.1.table();
            let waker = table.remove(tag);
            if waker.is_some() {
                unsafe { ffi::spanclock_queue_cancel(table.queue, tag) };
            }
            drop(table); // before the waker
        }
    }
}
