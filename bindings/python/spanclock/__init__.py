"""Time intervals that prove which event came first.

    with spanclock.Clock() as clock:
        stamp = clock.next_id()
        clock.wait_past(stamp.time_ns)  # every later id, on any host, is above it

Times are integer nanoseconds of cluster time. Timeouts are seconds.
"""

from __future__ import annotations

import enum
import math
import os
import sys
import weakref
from typing import TYPE_CHECKING, NamedTuple, TypeVar

from . import _native

if TYPE_CHECKING:
    from asyncio import AbstractEventLoop, Future
    from collections.abc import Callable, Iterator
    from uuid import UUID

__all__ = ["Clock", "Code", "Doubt", "Error", "FakeClock", "Id", "InvalidArgument", "Reading",
           "Refused", "RemoteClock", "Scope", "Span", "Timeout", "Token", "Utc", "Writer"]

# A wait returns to Python this often, so that it can be interrupted.
_SLICE_S = 0.05
# So does a remote read. Only replies within one slice can end it, and the library takes as long to
# blame a key's file.
_REMOTE_SLICE_S = 3.0


class Code(enum.IntEnum):
    """The errors of spanclock.h."""

    NOT_SYNCED = 1
    TOO_WIDE = 2
    CLOCK_BREAK = 3
    TIMEOUT = 4
    NO_PAGE = 5
    PERMISSION = 6
    BAD_PAGE = 7
    VERSION = 8
    NO_CLOCK = 9
    ARGUMENT = 10
    SYSTEM = 11
    CONFIG = 12
    NO_SCOPE = 13
    LEFT_SCOPE = 14
    OTHER_CLUSTER = 15
    NO_UTC = 16
    FULL = 17
    CLOSED = 18
    BAD_TOKEN = 19
    FOREIGN_TOKEN = 20
    FUTURE_TOKEN = 21
    NO_CONVERSION = 22


_REFUSALS = (Code.NOT_SYNCED, Code.TOO_WIDE, Code.CLOCK_BREAK, Code.NO_PAGE, Code.NO_UTC)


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


class Utc(NamedTuple):
    """Contains UTC, in nanoseconds of Unix time. It is no stamp, and proves no order."""

    earliest_ns: int
    latest_ns: int

    @property
    def half_width_ns(self) -> int:
        return (self.latest_ns - self.earliest_ns + 1) // 2


class Id(NamedTuple):
    """A unique stamp. Ids, their texts and their UUIDs all sort alike."""

    time_ns: int
    unique: int

    def __str__(self) -> str:
        return _native.id_to_text(*self)

    def uuid(self) -> UUID:
        """One of version 7, which loses nothing."""
        import uuid  # here, because it is slow to load

        return uuid.UUID(bytes=_native.id_to_uuid(*self))

    @staticmethod
    def from_text(text: str) -> Id:
        return _native.id_from_text(text)

    @staticmethod
    def from_uuid(uuid: UUID) -> Id:
        return _native.id_from_uuid(uuid.bytes)


Id.__bases__ += (_native.IdBase,)  # a NamedTuple's own statement allows no other base


class Scope(enum.IntEnum):
    CLUSTER = 0
    REGION = 1
    SITE = 2


class Reading(NamedTuple):
    """A span, and the name of its timescale: the cluster, the era and the scope."""

    span: Span
    scope: Scope
    timescale: str

    def before(self, other: Reading) -> bool:
        """Whether this was provably read before `other`, which takes the same timescale."""
        return self.timescale == other.timescale and self.span.before(other.span)

    def after(self, other: Reading) -> bool:
        return other.before(self)


class Token(NamedTuple):
    """An id, and the text that carries its time and timescale to another service."""

    id: Id
    text: str


class Doubt(NamedTuple):
    """Reads whose spans touch `window` may have been wrong. It has happened `times` so far."""

    times: int
    window: Span


class Error(Exception):
    """`code` equals one of `Code`."""

    code = 0


class Refused(Error):
    """There is no span now, but there may be one later."""


class Timeout(Error, TimeoutError):
    pass


class InvalidArgument(Error, ValueError):
    pass


_KINDS: dict[int, type[Error]] = {
    **dict.fromkeys(_REFUSALS, Refused), Code.TIMEOUT: Timeout,
    **dict.fromkeys((Code.ARGUMENT, Code.BAD_TOKEN, Code.FOREIGN_TOKEN, Code.FUTURE_TOKEN),
                    InvalidArgument)}


def _error(code: int, reason: bytes) -> Error:
    error = _KINDS.get(code, Error)(os.fsdecode(reason))
    error.code = code
    return error


_native.bind(Span, Id, Utc, Reading, Token, tuple(Scope), _error, type("Plain", (tuple,), {}))


def _path(path: str | os.PathLike[str] | None) -> bytes | None:
    return None if path is None else os.fsencode(path)


def _slices(timeout: float, longest: float) -> Iterator[int]:
    """Cuts a timeout into at least one piece, in nanoseconds."""
    left, end = timeout, _native.monotonic() + timeout
    while True:
        yield int(max(0, min(left, longest)) * 1e9)
        left = end - _native.monotonic()
        if not left > 0:
            return


_Result = TypeVar("_Result")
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


class _Waits:
    """A spanclock_queue whose tags stand for futures. One event loop watches it, and owns it."""

    def __init__(self, clock: object, loop: AbstractEventLoop) -> None:
        self.queue, self.fd = _native.open_queue(clock)
        self.loop = loop
        self.futures: dict[int, Future[None]] = {}
        self.last_tag = 0
        self.ended = False
        loop.add_reader(self.fd, self.release)

    def release(self) -> None:
        futures = self.futures
        try:
            for tag in _native.queue_take(self.queue):
                future = futures.pop(tag, None)
                if future is not None and not future.done():
                    future.set_result(None)
        except Error as error:
            self.ended = True
            self.loop.remove_reader(self.fd)
            for future in futures.values():
                if not future.done():
                    future.set_exception(
                        ValueError("the clock is closed") if error.code == Code.CLOSED else error)


class Clock(_Handle):
    """Reads the local agent's page. Safe to share between threads, and across fork."""

    def __init__(self, page: str | os.PathLike[str] | None = None, *,
                 scope: str | None = None, limit_ns: int | None = None) -> None:
        """The page is by default $SPANCLOCK_PAGE, or else /run/spanclock/page.

        `scope` is "cluster", which is the default, "site", or the name of this host's region.
        Reads are refused past a half-width of `limit_ns`, as well as past the cluster's limit.
        """
        self._adopt(_native.open_clock(_path(page), scope), limit_ns)

    def _adopt(self, handle: object, limit_ns: int | None) -> None:
        self._handle = handle
        # By their loops' ids, which can't be reused while they live.
        self._waits: weakref.WeakValueDictionary[int, _Waits] = weakref.WeakValueDictionary()
        if limit_ns is not None:
            _native.set_limit(self._handle, limit_ns)

    def close(self) -> None:
        """Waits, and later calls, raise ValueError."""
        super().close()
        for reference in self._waits.valuerefs():  # a copy, since other threads may add to them
            if waits := reference():
                _native.queue_shutdown(waits.queue)

    def __del__(self) -> None:
        if hasattr(self, "_waits"):
            self.close()

    def next_id(self) -> Id:
        """Above this thread's earlier ids. All that follow commit wait on its time are higher."""
        return _native.next_id(self._handle)

    def next_id_span(self) -> tuple[Id, Span]:
        """An id, and the span that was read for it. Only spans prove which event came first."""
        return _native.next_id_span(self._handle)

    def next_ids(self, count: int) -> list[Id]:
        """Rising ids from one read, at most 2**24. They share one time."""
        return _native.next_ids(self._handle, count)

    def next_token(self, after: str | None = None) -> Token:
        """An id with its token, above the token `after`, which must be of this clock's scope."""
        return _native.next_token(self._handle, after)

    def convert(self, token: str) -> Span:
        """Bounds on this scope's time, at the instant of a token from any of the host's scopes."""
        return _native.convert(self._handle, token)

    def read(self) -> Reading:
        """As `now`, with the span's timescale."""
        return _native.read_named(self._handle)

    def read_all(self) -> dict[Scope, Reading]:
        """A reading in each of the host's scopes that has a span."""
        return _native.read_all(self._handle)

    def scope_name(self, scope: Scope) -> str:
        """The name of this host's site or region."""
        return _native.scope_name(self._handle, scope)

    def now(self) -> Span:
        return _native.now(self._handle)

    def now_monotonic(self) -> Span:
        """As `now`, but the center never goes back between such reads of this clock."""
        return _native.now_monotonic(self._handle)

    def now_utc(self) -> Utc:
        """Raises Refused unless most of the cluster's references have lately agreed."""
        return _native.now_utc(self._handle)

    def wait_ready(self, timeout: float | None = None) -> None:
        """Waits until a read succeeds, or raises Timeout."""
        self.wait_past(-2**63, timeout)

    def wait_past(self, time_ns: int, timeout: float | None = None) -> None:
        """Commit wait: returns once `time_ns` is certainly past, or raises Timeout."""
        if _native.wait_past(self._handle, time_ns, 0):  # slices cost more than this look
            return
        for slice_ns in _slices(math.inf if timeout is None else timeout, _SLICE_S):
            if _native.wait_past(self._handle, time_ns, slice_ns):
                return
        raise _error(Code.TIMEOUT, b"timed out")

    async def wait_past_async(self, time_ns: int) -> None:
        """Commit wait for asyncio. Like `wait_past`, it rides out refusals.

        The waits of one clock and one loop end in the order of their times.
        """
        # It is loaded by now. Importing it at the top would take longer than all the rest.
        loop = sys.modules["asyncio"].get_running_loop()
        waits = self._waits.get(id(loop))
        if waits is None or waits.ended or self._handle is None:
            waits = self._waits[id(loop)] = _Waits(self._handle, loop)
            if self._handle is None:  # another thread has closed the clock, and missed this queue
                _native.queue_shutdown(waits.queue)
        tag = waits.last_tag = waits.last_tag + 1
        try:
            _native.queue_push(waits.queue, time_ns, tag)
        except Error:
            if self._handle is None:
                raise ValueError("the clock is closed") from None
            raise
        future = waits.futures[tag] = loop.create_future()
        try:
            await future
        except BaseException:
            waits.futures.pop(tag, None)
            _native.queue_cancel(waits.queue, tag)
            raise

    def until_past_ns(self, time_ns: int) -> int:
        """Zero if `time_ns` is certainly past, or else how long to sleep before asking again."""
        return _native.until_past(self._handle, time_ns)

    def doubtful(self) -> Doubt | None:
        """The latest window in which this host's reads may have been wrong, if there was one."""
        doubt = Doubt(*_native.doubtful(self._handle))
        return doubt if doubt.times else None


class FakeClock(Clock):
    """For tests. It needs no agent, and moves only when it is told to."""

    def __init__(self, time_ns: int, half_width_ns: int, *, limit_ns: int | None = None) -> None:
        self._adopt(_native.open_fake(time_ns, half_width_ns), limit_ns)

    def set(self, time_ns: int) -> None:
        """It may go back."""
        _native.fake_set(self._handle, time_ns)

    def advance(self, by_ns: int) -> None:
        _native.fake_advance(self._handle, by_ns)

    def widen(self, half_width_ns: int) -> None:
        """Sets the half-width, so it narrows too."""
        _native.fake_widen(self._handle, half_width_ns)

    def refuse(self, code: int | None = Code.NOT_SYNCED) -> None:
        """Reads raise the error with that code, until it is None."""
        _native.fake_refuse(self._handle, code or 0)

    def begin_era(self) -> None:
        """Changes the timescale, and leaves the time as it is."""
        _native.fake_begin_era(self._handle)

    def add_scope(self, scope: Scope, name: str, offset_ns: int, half_width_ns: int) -> FakeClock:
        """The same host's clock in a region or a site, `offset_ns` ahead of the cluster's."""
        added = FakeClock.__new__(FakeClock)
        added._adopt(_native.fake_add_scope(self._handle, scope, name, offset_ns, half_width_ns),
                     None)
        return added


class Writer(_native.Writer, _Handle):
    """Gives ids, and a watermark below all that are in flight or yet to come. Thread-safe.

    It has `begin`, `begin_span`, `end` and `watermark`.
    """

    def __init__(self, clock: Clock) -> None:
        super().__init__(_native, clock._handle)


class RemoteClock(_Handle):
    """Asks the servers at every read, and so needs no agent and trusts no local clock."""

    def __init__(self, config: str | os.PathLike[str] | None = None, *,
                 scope: str | None = None) -> None:
        """`config` is an agent's file; by default the environment, or /etc/spanclock/agent.toml."""
        self._handle = _native.open_remote(_path(config), scope)

    def now(self, timeout: float = 1.0) -> Span:
        return self.read(timeout).span

    def read(self, timeout: float = 1.0) -> Reading:
        return self._ask(_native.remote_read, timeout)

    def now_utc(self, timeout: float = 1.0) -> Utc:
        return self._ask(_native.remote_now_utc, timeout)

    def next_id(self, timeout: float = 1.0) -> Id:
        """Above this clock's earlier ids, on any thread."""
        return self.next_token(None, timeout).id

    def next_token(self, after: str | None = None, timeout: float = 1.0) -> Token:
        return self._ask(_native.remote_next_token, timeout, after)

    def wait_past(self, time_ns: int, timeout: float | None = None) -> None:
        """Commit wait: returns once `time_ns` is certainly past, or raises Timeout."""
        self._ask(_native.remote_wait_past, math.inf if timeout is None else timeout, time_ns)

    def _ask(self, call: Callable[..., _Result], timeout: float, *more: object) -> _Result:
        for slice_ns in _slices(timeout, _REMOTE_SLICE_S):
            try:
                return call(self._handle, slice_ns, *more)
            except Error as error:
                if error.code not in (Code.TIMEOUT, Code.CONFIG):  # either way, no server answered
                    raise
                last = error
        raise last
