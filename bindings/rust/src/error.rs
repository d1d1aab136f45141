use std::ffi::CStr;
use std::fmt;
use std::os::raw::c_int;

use crate::ffi;

/// A `spanclock_error`, as spanclock.h explains them. Match it against the constants.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Error(pub(crate) c_int);

#[allow(missing_docs)]
impl Error {
    pub const NOT_SYNCED: Self = Self(1);
    pub const TOO_WIDE: Self = Self(2);
    pub const CLOCK_BREAK: Self = Self(3);
    pub const TIMEOUT: Self = Self(4);
    pub const NO_PAGE: Self = Self(5);
    pub const PERMISSION: Self = Self(6);
    pub const BAD_PAGE: Self = Self(7);
    pub const VERSION: Self = Self(8);
    pub const NO_CLOCK: Self = Self(9);
    pub const ARGUMENT: Self = Self(10);
    pub const SYSTEM: Self = Self(11);
    pub const CONFIG: Self = Self(12);
    pub const NO_SCOPE: Self = Self(13);
    pub const LEFT_SCOPE: Self = Self(14);
    pub const OTHER_CLUSTER: Self = Self(15);
    pub const NO_UTC: Self = Self(16);
    pub const FULL: Self = Self(17);
    pub const CLOSED: Self = Self(18);
    pub const BAD_TOKEN: Self = Self(19);
    pub const FOREIGN_TOKEN: Self = Self(20);
    pub const FUTURE_TOKEN: Self = Self(21);
    pub const NO_CONVERSION: Self = Self(22);

    /// There is no span now, but there may be one later. Waits ride these out.
    pub fn is_refusal(self) -> bool {
        matches!(self, Self::NOT_SYNCED | Self::TOO_WIDE | Self::CLOCK_BREAK | Self::NO_PAGE)
    }
}

impl fmt::Display for Error {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        // SAFETY: the library gives a static string for any number.
        let text = unsafe { CStr::from_ptr(ffi::spanclock_strerror(self.0)) };
        out.write_str(&text.to_string_lossy())
    }
}

impl fmt::Debug for Error {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "Error({}: {self})", self.0)
    }
}

impl std::error::Error for Error {}

/// Why a [`RemoteClock`](crate::RemoteClock) could not be opened.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OpenError {
    /// Mostly [`Error::CONFIG`].
    pub error: Error,
    /// Names the file and what is wrong with it.
    pub reason: String,
}

impl From<Error> for OpenError {
    fn from(error: Error) -> Self {
        Self { error, reason: error.to_string() }
    }
}

impl fmt::Display for OpenError {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(&self.reason)
    }
}

impl std::error::Error for OpenError {}

#[inline]
pub(crate) fn check(code: c_int) -> Result<(), Error> {
    match code {
        0 => Ok(()),
        _ => Err(Error(code)),
    }
}

/// The value that a C call writes to its last argument.
#[inline]
pub(crate) fn written<T: Default>(call: impl FnOnce(&mut T) -> c_int) -> Result<T, Error> {
    let mut value = T::default();
    check(call(&mut value)).map(|()| value)
}
