use std::ffi::CString;
use std::ptr;
use std::sync::Arc;
use std::time::Duration;

use crate::error::check;
use crate::{ffi, nanoseconds, Clock, Error, Scope, Waits};

/// For tests. It needs no agent, and moves only when it is told to.
#[derive(Clone, Debug)]
pub struct FakeClock {
    /// Give this to the code under test.
    pub clock: Arc<Clock>,
}

// SAFETY: as for `Clock`.
impl FakeClock {
    /// With that center and half-width.
    pub fn new(time_ns: i64, half_width: Duration) -> Result<Self, Error> {
        let mut handle = ptr::null_mut();
        check(unsafe { ffi::spanclock_open_fake(time_ns, nanoseconds(half_width), &mut handle) })?;
        Ok(Self { clock: Arc::new(Clock(handle, Waits::new(handle))) })
    }

    /// The same host's clock in a region or a site, `offset_ns` ahead of the cluster's.
    pub fn add_scope(
        &self,
        scope: Scope,
        name: &str,
        offset_ns: i64,
        half_width: Duration,
    ) -> Result<Self, Error> {
        let name = CString::new(name).or(Err(Error::ARGUMENT))?;
        let mut handle = ptr::null_mut();
        check(unsafe {
            ffi::spanclock_fake_add_scope(
                self.clock.0,
                scope as _,
                name.as_ptr(),
                offset_ns,
                nanoseconds(half_width),
                &mut handle,
            )
        })?;
        Ok(Self { clock: Arc::new(Clock(handle, Waits::new(handle))) })
    }

    /// It may go back.
    pub fn set(&self, time_ns: i64) -> Result<(), Error> {
        check(unsafe { ffi::spanclock_fake_set(self.clock.0, time_ns) })
    }

    /// Moves it forward.
    pub fn advance(&self, by: Duration) -> Result<(), Error> {
        check(unsafe { ffi::spanclock_fake_advance(self.clock.0, nanoseconds(by)) })
    }

    /// Sets the half-width, so it narrows too.
    pub fn widen(&self, half_width: Duration) -> Result<(), Error> {
        check(unsafe { ffi::spanclock_fake_widen(self.clock.0, nanoseconds(half_width)) })
    }

    /// Reads give `error`, until it is `None`.
    pub fn refuse(&self, error: Option<Error>) -> Result<(), Error> {
        check(unsafe { ffi::spanclock_fake_refuse(self.clock.0, error.map_or(0, |error| error.0)) })
    }

    /// Changes the timescale, and leaves the time as it is.
    pub fn begin_era(&self) -> Result<(), Error> {
        check(unsafe { ffi::spanclock_fake_begin_era(self.clock.0) })
    }
}
