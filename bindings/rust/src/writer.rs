use std::marker::PhantomData;
use std::ptr;

use crate::error::{check, written};
use crate::{ffi, Clock, Error, Id, Span};

/// Gives ids, and a watermark below all that are in flight or yet to come. Threads may share one.
#[derive(Debug)]
pub struct Writer<'clock>(ffi::Handle, PhantomData<&'clock Clock>);

// SAFETY, here and below: as for `Clock`, which outlives the writer.
unsafe impl Send for Writer<'_> {}
unsafe impl Sync for Writer<'_> {}

impl<'clock> Writer<'clock> {
    /// It has no id in flight.
    pub fn new(clock: &'clock Clock) -> Result<Self, Error> {
        let mut handle = ptr::null_mut();
        check(unsafe { ffi::spanclock_writer_open(clock.0, &mut handle) })?;
        Ok(Self(handle, PhantomData))
    }

    /// An id that holds the watermark back until it is ended.
    #[inline]
    pub fn begin(&self) -> Result<Id, Error> {
        self.begin_span(Id::default()).map(|(id, _)| id)
    }

    /// The same, above `last`, and with the span that was read for it.
    #[inline]
    pub fn begin_span(&self, last: Id) -> Result<(Id, Span), Error> {
        written(|(id, span): &mut (Id, Span)| unsafe {
            ffi::spanclock_writer_begin(self.0, last.time_ns(), id, span)
        })
    }

    /// Call it once the event is ahead of any later watermark on its way, or will never be sent.
    #[inline]
    pub fn end(&self, id: Id) -> Result<(), Error> {
        check(unsafe { ffi::spanclock_writer_end(self.0, id) })
    }

    /// It never falls, and is certainly past.
    pub fn watermark(&self) -> Result<i64, Error> {
        written(|mark| unsafe { ffi::spanclock_writer_watermark(self.0, mark) })
    }
}

impl Drop for Writer<'_> {
    fn drop(&mut self) {
        unsafe { ffi::spanclock_writer_close(self.0) }
    }
}
