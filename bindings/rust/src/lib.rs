//! Time intervals that prove which event came first. It links with libspanclock.
//!
//! ```
//! let clock = spanclock::Clock::open(None)?;
//! let id = clock.next_id()?;
//! clock.wait_past(id.time_ns(), None)?; // every later id, on any host, is above it
//! # Ok::<(), spanclock::Error>(())
//! ```

#![warn(missing_docs)]

mod error;
mod fake;
mod ffi;
mod stamps;
mod tokens;
mod waits;
mod writer;

use std::ffi::CString;
use std::future::Future;
use std::os::raw::c_char;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::ptr;
use std::sync::Arc;
use std::time::Duration;

use error::{check, written};
pub use error::{Error, OpenError};
pub use fake::FakeClock;
pub use stamps::{Doubt, Id, Reading, Scope, Span, Timescale, Utc};
pub use tokens::Token;
use waits::{Wait, Waits};
pub use writer::Writer;

fn nanoseconds(length: Duration) -> i64 {
    length.as_nanos().try_into().unwrap_or(i64::MAX)
}

/// Calls `open` with the path, or null for the default, and the scope as C strings.
fn with_names<T>(
    path: Option<&Path>,
    scope: &str,
    open: impl FnOnce(*const c_char, *const c_char) -> T,
) -> Result<T, Error> {
    let terminated = |bytes: &[u8]| CString::new(bytes).or(Err(Error::ARGUMENT));
    let path = path.map(|path| terminated(path.as_os_str().as_bytes())).transpose()?;
    let scope = terminated(scope.as_bytes())?;
    Ok(open(path.as_ref().map_or(ptr::null(), |path| path.as_ptr()), scope.as_ptr()))
}

/// Reads the local agent's page. Any number of threads may share one.
#[derive(Debug)]
pub struct Clock(ffi::Handle, Arc<Waits>);

// SAFETY: the library's handles may be shared between threads.
unsafe impl Send for Clock {}
unsafe impl Sync for Clock {}

// SAFETY, for every call below: `Waits` keeps the handle open, and buffers have the sizes that
// spanclock.h asks for.
impl Clock {
    /// The page is by default `$SPANCLOCK_PAGE`, or else /run/spanclock/page. It may come later.
    pub fn open(page: Option<&Path>) -> Result<Self, Error> {
        Self::open_scope(page, "cluster")
    }

    /// `scope` is "cluster", "site", or the name of this host's region. Every call then works in
    /// that scope.
    pub fn open_scope(page: Option<&Path>, scope: &str) -> Result<Self, Error> {
        let mut handle = ptr::null_mut();
        check(with_names(page, scope, |page, scope| unsafe {
            ffi::spanclock_open_scope(page, scope, &mut handle)
        })?)?;
        Ok(Self(handle, Waits::new(handle)))
    }

    /// Stamps an event, above this thread's earlier ids. All that are taken after commit wait on
    /// its time are higher.
    #[inline]
    pub fn next_id(&self) -> Result<Id, Error> {
        written(|id| unsafe { ffi::spanclock_next_id(self.0, id) })
    }

    /// The same, and above `last`. For tasks that move between threads.
    #[inline]
    pub fn next_id_after(&self, last: Id) -> Result<Id, Error> {
        written(|id: &mut Id| unsafe {
            ffi::spanclock_next_ids_after(self.0, last.time_ns(), id, 1)
        })
    }

    /// An id, and the span that was read for it. Only spans prove which event came first.
    #[inline]
    pub fn next_id_span(&self) -> Result<(Id, Span), Error> {
        self.next_id_span_after(Id::default())
    }

    /// The same, and above `last`.
    #[inline]
    pub fn next_id_span_after(&self, last: Id) -> Result<(Id, Span), Error> {
        written(|(id, span): &mut (Id, Span)| unsafe {
            ffi::spanclock_next_id_span_after(self.0, last.time_ns(), id, span)
        })
    }

    /// Stamps up to 2^24 events from one read. The ids rise, and share one time.
    #[inline]
    pub fn fill_ids(&self, ids: &mut [Id]) -> Result<(), Error> {
        check(unsafe {
            ffi::spanclock_next_ids_after(self.0, 0, ids.as_mut_ptr(), ids.len() as u64)
        })
    }

    /// Takes no lock, and never waits for the agent.
    #[inline]
    pub fn now(&self) -> Result<Span, Error> {
        written(|span| unsafe { ffi::spanclock_now(self.0, span) })
    }

    /// As [`now`](Self::now), but the center never goes back between such reads of this clock.
    pub fn now_monotonic(&self) -> Result<Span, Error> {
        written(|span| unsafe { ffi::spanclock_now_monotonic(self.0, span) })
    }

    /// Gives [`Error::NO_UTC`] unless most of the cluster's references have lately agreed.
    #[inline]
    pub fn now_utc(&self) -> Result<Utc, Error> {
        written(|utc| unsafe { ffi::spanclock_now_utc(self.0, utc) })
    }

    /// As [`now`](Self::now), with the span's timescale.
    pub fn read(&self) -> Result<Reading, Error> {
        written(|reading| unsafe { ffi::spanclock_read(self.0, reading) }).map(Reading::from_c)
    }

    /// A reading in each of the host's scopes that has a span, the widest first.
    pub fn read_all(&self) -> Result<impl Iterator<Item = Reading>, Error> {
        let all = written(|all| unsafe { ffi::spanclock_read_all(self.0, all) })?;
        Ok(all.into_iter().map(Reading::from_c).filter(|reading| reading.timescale.scope_id != 0))
    }

    /// The name of this host's site or region.
    pub fn scope_name(&self, scope: Scope) -> Result<String, Error> {
        let mut name = [0; ffi::NAME_SIZE];
        check(unsafe { ffi::spanclock_scope_name(self.0, scope as _, &mut name) })?;
        Ok(ffi::text_of(&name))
    }

    /// Waits until a read succeeds, or gives [`Error::TIMEOUT`].
    pub fn wait_ready(&self, timeout: Option<Duration>) -> Result<(), Error> {
        self.wait_past(i64::MIN, timeout)
    }

    /// Commit wait: returns once `time_ns` is certainly past, or gives [`Error::TIMEOUT`]. It rides
    /// out refusals.
    pub fn wait_past(&self, time_ns: i64, timeout: Option<Duration>) -> Result<(), Error> {
        check(unsafe { ffi::spanclock_wait_past(self.0, time_ns, timeout.map_or(-1, nanoseconds)) })
    }

    /// Commit wait on any runtime. It rides out refusals, and is cancelled by being dropped. One
    /// thread wakes all of a clock's waits, in the order of their times.
    pub fn when_past(&self, time_ns: i64) -> impl Future<Output = Result<(), Error>> + '_ {
        Wait::new(self, time_ns)
    }

    /// As [`when_past`](Self::when_past). It never calls the runtime's timer, `_sleep`.
    pub async fn wait_past_async<Sleep: Future>(
        &self,
        time_ns: i64,
        _sleep: impl Fn(Duration) -> Sleep,
    ) -> Result<(), Error> {
        self.when_past(time_ns).await
    }

    /// Zero if `time_ns` is certainly past, or else how long to sleep before asking again.
    pub fn until_past(&self, time_ns: i64) -> Result<Duration, Error> {
        let left = written(|left| unsafe { ffi::spanclock_until_past(self.0, time_ns, left) })?;
        Ok(Duration::from_nanos(left.unsigned_abs()))
    }

    /// Makes this clock refuse past a half-width, as well as past the cluster's limit.
    pub fn set_limit(&self, half_width: Duration) -> Result<(), Error> {
        check(unsafe { ffi::spanclock_set_limit(self.0, nanoseconds(half_width)) })
    }

    /// The latest window in which this host's reads may have been wrong, if there was one.
    pub fn doubtful(&self) -> Result<Option<Doubt>, Error> {
        let doubt = written(|doubt| unsafe { ffi::spanclock_doubtful(self.0, doubt) })?;
        Ok((doubt.count > 0).then_some(doubt))
    }
}

impl Drop for Clock {
    fn drop(&mut self) {
        self.1.shut_down();
    }
}

/// Asks the servers at every read, and so needs no agent and trusts no local clock.
#[derive(Debug)]
pub struct RemoteClock(ffi::Handle);

// SAFETY, here and below: as for `Clock`.
unsafe impl Send for RemoteClock {}
unsafe impl Sync for RemoteClock {}

impl RemoteClock {
    /// `config` is an agent's configuration file; by default the environment, or else
    /// /etc/spanclock/agent.toml.
    pub fn open(config: Option<&Path>) -> Result<Self, OpenError> {
        Self::open_scope(config, "cluster")
    }

    /// With a scope as in [`Clock::open_scope`].
    pub fn open_scope(config: Option<&Path>, scope: &str) -> Result<Self, OpenError> {
        let mut handle = ptr::null_mut();
        let mut reason = [0; 512];
        match check(with_names(config, scope, |config, scope| unsafe {
            ffi::spanclock_remote_open_scope(
                config,
                scope,
                &mut handle,
                reason.as_mut_ptr(),
                reason.len() as u64,
            )
        })?) {
            Ok(()) => Ok(Self(handle)),
            Err(error @ Error::CONFIG) => Err(OpenError { error, reason: ffi::text_of(&reason) }),
            Err(error) => Err(error.into()),
        }
    }

    /// Takes a round trip to the servers, and gives [`Error::TIMEOUT`] if they don't answer in time.
    pub fn now(&self, timeout: Duration) -> Result<Span, Error> {
        self.read(timeout).map(|reading| reading.span)
    }

    /// The same, with the span's timescale.
    pub fn read(&self, timeout: Duration) -> Result<Reading, Error> {
        written(|out| unsafe { ffi::spanclock_remote_read(self.0, nanoseconds(timeout), out) })
            .map(Reading::from_c)
    }

    /// Stamps an event, above this clock's earlier ids on any thread.
    pub fn next_id(&self, timeout: Duration) -> Result<Id, Error> {
        written(|id| unsafe { ffi::spanclock_remote_next_id(self.0, nanoseconds(timeout), id) })
    }

    /// The same with its token, above the token `after`, which must be of this clock's scope.
    pub fn next_token(&self, after: Option<&str>, timeout: Duration) -> Result<Token, Error> {
        Token::after(after, |after, id, text| unsafe {
            ffi::spanclock_remote_next_token(self.0, after, nanoseconds(timeout), id, text)
        })
    }

    /// Commit wait: returns once `time_ns` is certainly past, or gives [`Error::TIMEOUT`].
    pub fn wait_past(&self, time_ns: i64, timeout: Duration) -> Result<(), Error> {
        check(unsafe { ffi::spanclock_remote_wait_past(self.0, time_ns, nanoseconds(timeout)) })
    }

    /// As [`now`](Self::now), for UTC.
    pub fn now_utc(&self, timeout: Duration) -> Result<Utc, Error> {
        written(|out| unsafe { ffi::spanclock_remote_now_utc(self.0, nanoseconds(timeout), out) })
    }
}

impl Drop for RemoteClock {
    fn drop(&mut self) {
        unsafe { ffi::spanclock_remote_close(self.0) }
    }
}
