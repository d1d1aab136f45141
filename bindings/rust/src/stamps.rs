//! What reads give. Times are nanoseconds of cluster time, which counts from the Unix epoch.

use std::ffi::CString;
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use crate::error::{check, written};
use crate::{ffi, Error};

/// Contains cluster time.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Span {
    /// Cluster time was at least this.
    pub earliest_ns: i64,
    /// And at most this.
    pub latest_ns: i64,
}

impl Span {
    /// The middle.
    pub fn center_ns(self) -> i64 {
        self.earliest_ns + (self.latest_ns - self.earliest_ns) / 2
    }

    /// How far cluster time may be from the center.
    pub fn half_width(self) -> Duration {
        Duration::from_nanos(self.latest_ns.abs_diff(self.center_ns()))
    }

    /// Whether this was provably read before `other`. If neither was, the order is uncertain.
    pub fn before(self, other: Self) -> bool {
        self.latest_ns < other.earliest_ns
    }
}

/// Contains UTC, in nanoseconds of Unix time. It is no stamp, and proves no order.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Utc {
    /// UTC was at least this.
    pub earliest_ns: i64,
    /// And at most this.
    pub latest_ns: i64,
}

impl Utc {
    /// How far UTC may be from the middle.
    pub fn half_width(self) -> Duration {
        Duration::from_nanos((self.latest_ns.abs_diff(self.earliest_ns) + 1) / 2)
    }
}

/// A unique stamp. Ids, their texts and their UUIDs all sort alike.
///
/// The default is below all others, and fills the buffer for a batch.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Id {
    time_ns: i64,
    unique: u64,
}

// SAFETY, for the calls on ids: each gets buffers of the sizes that spanclock.h asks for.
impl Id {
    /// From the two numbers of an id, or [`Error::ARGUMENT`] if no id has them.
    pub fn new(time_ns: i64, unique: u64) -> Result<Self, Error> {
        let id = Self { time_ns, unique };
        written(|uuid| unsafe { ffi::spanclock_id_to_uuid(id, uuid) }).map(|_| id)
    }

    /// The time to commit-wait for.
    pub fn time_ns(self) -> i64 {
        self.time_ns
    }

    /// Tells ids of one time apart.
    pub fn unique(self) -> u64 {
        self.unique
    }

    /// A UUID of version 7, which loses nothing.
    pub fn to_uuid(self) -> [u8; 16] {
        written(|uuid| unsafe { ffi::spanclock_id_to_uuid(self, uuid) }).expect("an Id is valid")
    }

    /// The inverse of [`to_uuid`](Self::to_uuid).
    pub fn from_uuid(uuid: [u8; 16]) -> Result<Self, Error> {
        written(|id| unsafe { ffi::spanclock_id_from_uuid(&uuid, id) })
    }
}

impl fmt::Display for Id {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut text = [0; ffi::ID_TEXT_SIZE];
        check(unsafe { ffi::spanclock_id_to_text(*self, &mut text) }).expect("an Id is valid");
        out.pad(&ffi::text_of(&text))
    }
}

impl FromStr for Id {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let text = CString::new(text).or(Err(Error::ARGUMENT))?;
        written(|id| unsafe { ffi::spanclock_id_from_text(text.as_ptr(), id) })
    }
}

/// A kind of set of sites with a timescale of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Scope {
    /// All sites.
    Cluster,
    /// Those that the operator has put in one region.
    Region,
    /// One site.
    Site,
}

/// Whose time a stamp is. Two stamps can be compared only if theirs are equal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Timescale {
    /// The cluster's id.
    pub cluster: u64,
    /// Rises when the cluster has lost its time and begins anew.
    pub era: u64,
    /// The kind of scope.
    pub scope: Scope,
    /// Tells sites, or regions, apart.
    pub scope_id: u64,
}

impl fmt::Display for Timescale {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let numbers = [self.cluster, self.era, self.scope as u64, self.scope_id];
        let mut text = [0; ffi::NAME_SIZE];
        // SAFETY: the buffer has the size that spanclock.h asks for.
        unsafe { ffi::spanclock_timescale_to_text(&numbers, &mut text) };
        out.pad(&ffi::text_of(&text))
    }
}

/// A span with its timescale.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[allow(missing_docs)]
pub struct Reading {
    pub span: Span,
    pub timescale: Timescale,
}

impl Reading {
    /// Whether this was provably read before `other`, which takes the same timescale.
    pub fn before(self, other: Self) -> bool {
        self.timescale == other.timescale && self.span.before(other.span)
    }

    pub(crate) fn from_c(ffi::Reading { span, timescale }: ffi::Reading) -> Self {
        let [cluster, era, kind, scope_id] = timescale;
        let scope = [Scope::Cluster, Scope::Region, Scope::Site][kind as usize];
        Self { span, timescale: Timescale { cluster, era, scope, scope_id } }
    }
}

/// Reads of this host may have been wrong if their spans touch `window`.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Doubt {
    /// How often that has happened.
    pub count: u64,
    /// The latest time.
    pub window: Span,
}
