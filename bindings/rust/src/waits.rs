//! A `spanclock_queue` whose tags stand for futures, and the thread that wakes them.

use std::collections::HashMap;
use std::future::Future;
use std::pin::Pin;
use std::ptr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Waker};
use std::thread;

use crate::error::{check, written};
use crate::{ffi, Error};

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
    last_tag: u64,
    /// A wait that was released is absent.
    waits: HashMap<u64, Result<Waker, Error>>,
}

// SAFETY: the library's handles may be shared between threads.
unsafe impl Send for Waits {}
unsafe impl Sync for Waits {}

// SAFETY, for every call below: the clock is open until `drop`, the queue is open or null while the
// table is locked, and only one thread takes from it.
impl Waits {
    pub fn new(clock: ffi::Handle) -> Arc<Self> {
        let table = Table { queue: ptr::null_mut(), last_tag: 0, waits: HashMap::new() };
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

    fn push(self: &Arc<Self>, time_ns: i64, waker: Waker) -> Result<u64, Error> {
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
        table.last_tag += 1;
        let tag = table.last_tag;
        check(unsafe { ffi::spanclock_queue_push(table.queue, time_ns, tag) })?;
        table.waits.insert(tag, Ok(waker));
        Ok(tag)
    }

    /// Runs until the queue gives an error, with which it ends the waits that are left. Wakers are
    /// called outside the lock, because they may poll.
    fn release(&self) {
        let queue = self.table().queue;
        let mut tags = [0; 1024];
        let mut wakers = Vec::new();
        let error = loop {
            let count = match written(|count| unsafe {
                ffi::spanclock_queue_take(queue, tags.as_mut_ptr(), tags.len(), -1, count)
            }) {
                Ok(count) => count,
                Err(error) => break error,
            };
            let mut table = self.table();
            wakers.extend(tags[..count].iter().filter_map(|tag| table.waits.remove(tag)?.ok()));
            drop(table);
            wakers.drain(..).for_each(Waker::wake);
        };
        let mut table = self.table();
        table.queue = ptr::null_mut();
        unsafe { ffi::spanclock_queue_close(queue) };
        for wait in table.waits.values_mut().filter(|wait| wait.is_ok()) {
            wakers.extend(std::mem::replace(wait, Err(error)));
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

/// In the queue from its first poll until it is ready or dropped.
pub struct Wait<'clock> {
    waits: &'clock Arc<Waits>,
    time_ns: i64,
    tag: Option<u64>,
}

impl<'clock> Wait<'clock> {
    pub fn new(waits: &'clock Arc<Waits>, time_ns: i64) -> Self {
        Self { waits, time_ns, tag: None }
    }
}

impl Future for Wait<'_> {
    type Output = Result<(), Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let tag = match self.tag {
            Some(tag) => tag,
            None => {
                self.tag = Some(self.waits.push(self.time_ns, context.waker().clone())?);
                return Poll::Pending;
            }
        };
        let mut table = self.waits.table();
        if let Some(Ok(waker)) = table.waits.get_mut(&tag) {
            let _replaced = std::mem::replace(waker, context.waker().clone());
            drop(table); // first, since the last waker of a task drops that task's other waits
            return Poll::Pending;
        }
        self.tag = None;
        Poll::Ready(table.waits.remove(&tag).transpose().map(drop))
    }
}

impl Drop for Wait<'_> {
    fn drop(&mut self) {
        if let Some(tag) = self.tag {
            let mut table = self.waits.table();
            let wait = table.waits.remove(&tag);
            if let Some(Ok(_)) = wait {
                unsafe { ffi::spanclock_queue_cancel(table.queue, tag) };
            }
            drop(table); // before the waker, as in `poll`
        }
    }
}
