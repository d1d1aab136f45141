"""Time intervals that prove which event came first.

    with spanclock.Clock() as clock:
        stamp = clock.now()
        clock.wait_past(stamp.latest_ns)  # every later read, on any host, ends after it

Times are integer nanoseconds of cluster time. Timeouts are seconds.
"""

from __future__ import annotations

import math
import os
import time
from typing import NamedTuple, TypeVar

from . import _native

__all__ = ["Clock", "Doubt", "Error", "Refused", "RemoteClock", "Span", "Timeout"]

# A wait returns to Python this often, so that it can be interrupted.
_SLICE_S = 0.05
# The codes in spanclock.h of NOT_SYNCED, TOO_WIDE, CLOCK_BREAK and NO_PAGE, and of TIMEOUT.
_REFUSALS = (1, 2, 3, 5)
_TIMEOUT = 4


class Span(NamedTuple):
    """Contains cluster time. Only `before` and `after` prove an order; `<` merely sorts."""

    earliest_ns: int
    latest_ns: int

    @property
    def center_ns(self) -> int:
        return (self.earliest_ns + self.latest_ns) // 2

    @property
    def half_width_ns(self) -> int:
        return self.latest_ns - self.center_ns

    def before(self, other: Span) -> bool:
        """Whether this was provably read before `other`."""
        return self.latest_ns < other.earliest_ns

    def after(self, other: Span) -> bool:
        return other.before(self)


class Doubt(NamedTuple):
    """Reads whose spans touch `window` may have been wrong. It has happened `times` so far."""

    times: int
    window: Span


class Error(Exception):
    """`code` is the spanclock_error from spanclock.h."""

    code = 0


class Refused(Error):
    """There is no span now, but there may be one later."""


class Timeout(Error, TimeoutError):
    pass


def _error(code: int, reason: bytes) -> Error:
    kind = Refused if code in _REFUSALS else Timeout if code == _TIMEOUT else Error
    error = kind(os.fsdecode(reason))
    error.code = code
    return error


_native.bind(Span, _error)


def _path(path: str | os.PathLike[str] | None) -> bytes | None:
    return None if path is None else os.fsencode(path)


_Self = TypeVar("_Self", bound="_Handle")


class _Handle:
    _handle: object

    def close(self) -> None:
        """Later calls raise ValueError."""
        self._handle = None

    def __enter__(self: _Self) -> _Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()


class Clock(_Handle):
    """Reads the local agent's page. Safe to share between threads, and across fork."""

    def __init__(self, page: str | os.PathLike[str] | None = None, *,
                 limit_ns: int | None = None) -> None:
        """The page is by default $SPANCLOCK_PAGE, or else /run/spanclock/page.

        Reads are refused past a half-width of `limit_ns`, as well as past the cluster's limit.
        """
        self._handle = _native.open_clock(_path(page))
        if limit_ns is not None:
            _native.set_limit(self._handle, limit_ns)

    def now(self) -> Span:
        return _native.now(self._handle)

    def now_monotonic(self) -> Span:
        """As `now`, but the center never goes back between such reads of this clock."""
        return _native.now_monotonic(self._handle)

    def wait_ready(self, timeout: float | None = None) -> None:
        """Waits until a read succeeds, or raises Timeout."""
        self.wait_past(-2**63, timeout)

    def wait_past(self, time_ns: int, timeout: float | None = None) -> None:
        """Commit wait: returns once `time_ns` is certainly past, or raises Timeout."""
        left = math.inf if timeout is None else timeout
        end = time.monotonic() + left
        while not _native.wait_past(self._handle, time_ns, int(max(0, min(left, _SLICE_S)) * 1e9)):
            left = end - time.monotonic()
            if left <= 0:
                raise _error(_TIMEOUT, b"timed out")

    async def wait_past_async(self, time_ns: int) -> None:
        """Commit wait for asyncio. Like `wait_past`, it rides out refusals."""
        import asyncio  # here, because it takes longer to load than all the rest

        while not _native.wait_past(self._handle, time_ns, 0):
            try:
                await asyncio.sleep(min(self.until_past_ns(time_ns) / 1e9, _SLICE_S))
            except Refused:
                await asyncio.sleep(0.001)

    def until_past_ns(self, time_ns: int) -> int:
        """Zero if `time_ns` is certainly past, or else how long to sleep before asking again."""
        return _native.until_past(self._handle, time_ns)

    def doubtful(self) -> Doubt | None:
        """The latest window in which this host's reads may have been wrong, if there was one."""
        doubt = Doubt(*_native.doubtful(self._handle))
        return doubt if doubt.times else None


class RemoteClock(_Handle):
    """Asks the servers at every read, and so needs no agent and trusts no local clock."""

    def __init__(self, config: str | os.PathLike[str] | None = None) -> None:
        """`config` is an agent's configuration file; by default /etc/spanclock/agent.toml."""
        self._handle = _native.open_remote(_path(config))

    def now(self, timeout: float = 1.0) -> Span:
        return _native.remote_now(self._handle, int(max(0, timeout) * 1e9))
