"""The promises on reads, as checks on a record's rows in one kind of scope.

Each check yields one finding for every case that it judges.
"""

import bisect
import itertools
import math
from collections.abc import Callable, Hashable, Iterable, Iterator

from record import (CLUSTER, COMMIT_WAIT, DOUBT, FORKED_ID, ID, MONOTONIC, MS, READ, SECOND,
                    Entry, Record, Row)

# None where the promise was kept.
Findings = Iterator[str | None]
Check = Callable[[Record], Findings]
HEALTHY = 5 * MS
ROUNDING_NS = 20
STALL = 150 * MS


def during(rows: list[Row], start: int, end: int) -> list[Row]:
    first = bisect.bisect_left(rows, start, key=lambda row: row.start)
    last = bisect.bisect_right(rows, end, key=lambda row: row.start)
    return [row for row in rows[first:last] if row.end <= end]


def touches(row: Row, windows: list[Entry]) -> bool:
    return any(window["node"] == row.client and window["start"] <= row.end
               and row.start <= window["end"] for window in windows)


def answers(record: Record) -> tuple[list[Row], list[Row]]:
    """The answers that must be right, and those from hosts whose clocks were all wild."""
    wild = record.of("wild") + record.of("astray")
    split: tuple[list[Row], list[Row]] = [], []
    for client, rows in record.rows.items():
        own = [window for window in wild if client in (window["node"], "command")]
        for row in rows:
            if row.error == 0 and row.kind not in (DOUBT, FORKED_ID):
                split[bool(own) and touches(row, own)].append(row)
    return split


def grouped(rows: Iterable[Row], key: Callable[[Row], Hashable]) -> list[list[Row]]:
    groups: dict[Hashable, list[Row]] = {}
    for row in rows:
        groups.setdefault(key(row), []).append(row)
    return list(groups.values())


def sweep(earlier: list[Row], later: list[Row], claim: Callable[[Row], float],
          limit: Callable[[Row], float]) -> Iterator[tuple[Row, Row, float]]:
    """Pairs each later row with the highest ended claim on its time line, and gives the excess."""
    for rows in grouped(sorted(later), lambda row: row.time_line):
        line = rows[0].time_line
        ended = sorted((row for row in earlier if row.time_line == line), key=lambda row: row.end)
        best, highest, taken = None, -math.inf, 0
        for row in rows:
            while taken < len(ended) and ended[taken].end < row.start:
                if claim(ended[taken]) > highest:
                    best, highest = ended[taken], claim(ended[taken])
                taken += 1
            if best:
                yield best, row, highest - limit(row)


def tell(record: Record, pairs: Iterator[tuple[Row, Row, float]]) -> Findings:
    for first, second, excess in pairs:
        yield None if excess <= 0 else (
            f"{excess:.0f} ns between {first.client} at {record.when(first.end)} and "
            f"{second.client} at {record.when(second.start)}: {first} {second}")


def order(record: Record) -> Findings:
    rows = answers(record)[0]
    yield from tell(record, sweep(rows, rows, lambda row: row.earliest, lambda row: row.latest))


def commit_wait(record: Record) -> Findings:
    """Whatever starts after a commit wait has ended gets a higher stamp."""
    rows = answers(record)[0]
    waits = [row for row in rows if row.kind == COMMIT_WAIT]
    yield from tell(record, sweep(waits, rows, lambda row: row.latest + 1, lambda row: row.latest))


def beyond_rates(record: Record, earlier: list[Row],
                 later: list[Row]) -> Iterator[tuple[Row, Row, float]]:
    rho: float = record.plan["oscillator_ppm"] / 1e6
    beta: float = record.plan["slew_ppm"] / 1e6
    slow, fast = (1 - rho) * (1 - beta), (1 + rho) * (1 + beta)
    if not earlier:
        return
    real, base = earlier[0].start, earlier[0].earliest  # keeps the floats exact enough

    def low(row: Row) -> int:
        return (row.latest if row.kind == COMMIT_WAIT else row.earliest) - base

    # A commit wait's span was read at some time in the call, and its stamp was past at the end.
    yield from sweep(earlier, later, lambda row: low(row) - slow * (row.end - real),
                     lambda row: row.latest - base - slow * (row.start - real))
    yield from sweep(earlier, later, lambda row: fast * (row.start - real) - (row.latest - base),
                     lambda row: fast * (row.end - real) - low(row))


def one_timescale(record: Record) -> Findings:
    """Some clock within the rate limits passes through all spans that name the same timescale.

    That is stricter than order.
    """
    rows = answers(record)[0]
    for named in grouped(rows, lambda row: (row.time_line, row.era)):
        yield from tell(record, beyond_rates(record, named, named))


def doubt_is_reported(record: Record) -> Findings:
    sound, suspect = answers(record)
    for window in record.of("wild"):
        reported = [row for row in record.rows[window["node"]] if row.kind == DOUBT]
        near = [row for row in sound if window["start"] - SECOND < row.start < window["end"]]
        own = [row for row in suspect
               if touches(row, [window]) and row.kind not in (MONOTONIC, ID)]
        pairs = (pair for era in grouped(own, lambda row: row.era) for pair in beyond_rates(
            record, [row for row in near if row.era == era[0].era], era))
        # From one era to the next, only order is promised.
        for _, row, excess in itertools.chain(
                pairs, sweep(near, own, lambda row: row.earliest, lambda row: row.latest)):
            if excess > 0:
                covered = any(row.earliest <= doubt.latest and doubt.earliest <= row.latest
                              for doubt in reported)
                yield None if covered else f"no window has {row}, at {record.when(row.start)}"


def no_false_doubt(record: Record) -> Findings:
    """Only a host whose own clocks all went wrong reports a window, or one that beat a floor."""
    wild = [window for what in ("wild", "astray", "warned", "beats_floor")
            for window in record.of(what)]
    for host in record.hosts:
        for row in record.rows[host]:
            if row.kind == DOUBT:
                yield None if touches(row, wild) else f"at {record.when(row.start)}: {row}"


def jittery(record: Record, window: Entry) -> bool:
    """An error of a few times the jitter may last, and a host judges that by its last rounds."""
    return stalled(record, window) or any(
        window["start"] - SECOND < at < window["end"] for at in record.late)


def wild_host_heals(record: Record) -> Findings:
    """An error that fits in the round trip goes with the next syncs, and doesn't add up."""
    sound, suspect = answers(record)
    for window in record.of("healed"):
        if jittery(record, window):
            continue
        near = [row for row in sound if window["start"] - SECOND < row.start < window["end"]]
        own = [row for row in suspect if touches(row, [window]) and row.kind == READ]
        yield from tell(record, ((one, two, excess - window["error_ns"])
                                 for one, two, excess in beyond_rates(record, near, own)))


def creep_is_reported(record: Record) -> Findings:
    """A rate far past the bound gives a window, even if the span slides along and stays right."""
    for window in record.of("creep"):
        if not stalled(record, window) and window["node"] in record.owed(window):
            rows = during(record.rows[window["node"]], window["start"], window["end"])
            yield None if any(row.kind == DOUBT for row in rows) else (
                f"no window from {window['node']} by {record.when(window['end'])}")


def center_rises(record: Record) -> Findings:
    for host in record.hosts:
        rows = [row for row in record.rows[host] if row.kind == MONOTONIC and row.error == 0]
        for one, two in itertools.pairwise(rows):
            rises = (one.earliest + one.latest) // 2 <= (two.earliest + two.latest) // 2
            yield None if rises or one.handle != two.handle else (
                f"at {record.when(two.start)}: {one} {two}")


def drift_bound(record: Record) -> float:
    return max((float(each["drift_bound_ppm"]) for each in record.statuses()), default=0) / 1e6


def growth(record: Record) -> Findings:
    """No faster than the drift bound, unless the host's own clocks misbehave or it reboots."""
    bound = drift_bound(record)
    excused = [window for what in ("wild", "astray", "parted", "warned", "misfiled")
               for window in record.of(what)]
    excused += [bend for bend in record.of("bend") if bend["verb"] in ("reboot", "suspend")]
    for host in record.hosts:
        own = [window for window in excused if window["node"] == host]
        for one, two in itertools.pairwise(record.reads(host)):
            if one.error == 0 and two.error == 0 and one.handle == two.handle:
                excess = two.half_width - one.half_width - bound * (two.end - one.start)
                kept = excess <= ROUNDING_NS or touches(one._replace(end=two.end), own)
                yield None if kept else (
                    f"{host} grew {excess:.0f} ns too much at {record.when(two.start)}")


def stalled(record: Record, window: Entry) -> bool:
    """Whether the machine kept a client from running. Only promises of speed are waived then."""
    start, end = window["start"] - STALL, window["end"]
    return any(two.start - one.end > STALL for host in record.hosts
               for one, two in itertools.pairwise(during(record.rows[host], start, end)))


def never_too_wide(record: Record) -> Findings:
    limit = record.plan["refuse_ms"] * MS
    for row in itertools.chain(*answers(record)):
        if not row.unique:  # an id may lie above the span
            yield None if 0 <= row.half_width <= limit else f"at {record.when(row.start)}: {row}"


def stranded_refuses(record: Record) -> Findings:
    for window in record.of("stranded"):
        for host in set(window["nodes"]) & set(record.owed(window)):
            for row in during(record.reads(host), window["start"], window["end"]):
                kept = row.error == window["error"]
                yield None if kept else f"at {record.when(row.start)}: {row}"


def ids(rows: Iterable[Row]) -> list[Row]:
    return [row for row in rows if row.unique and row.error == 0]


def ids_are_unique(record: Record) -> Findings:
    for same in grouped(ids(itertools.chain(*record.rows.values())),
                        lambda row: (row.latest, row.unique)):
        yield None if len(same) == 1 else f"at {record.when(same[0].start)}: {same}"


def ids_rise(record: Record) -> Findings:
    """In each thread, whatever its host's clocks do."""
    for host in record.hosts:
        own = [row for row in ids(record.rows[host]) if row.kind != FORKED_ID]
        for rows in grouped(own, lambda row: row.time_line):
            for one, two in itertools.pairwise(rows):
                yield None if (one.latest, one.unique) < (two.latest, two.unique) else (
                    f"at {record.when(two.start)}: {one} {two}")


def handle_keeps_its_time(record: Record) -> Findings:
    """A handle stays with the cluster and the scope of its first span, and its era only rises."""
    for rows in record.rows.values():
        named = [row for row in rows if row.handle and row.era and row.kind != FORKED_ID]
        for one, two in itertools.pairwise(named):
            if one.handle == two.handle:
                yield None if one.time_line == two.time_line and one.era <= two.era else (
                    f"at {record.when(two.start)}: {one} {two}")


def cluster_is_named(record: Record) -> Findings:
    """Order is judged within a time line, so no answer may escape that by naming another."""
    misfiled = record.of("misfiled")
    if record.scope == CLUSTER:
        for row in itertools.chain(*answers(record)):
            kept = row.time_line == (record.cluster, CLUSTER, 1) or touches(row, misfiled)
            yield None if kept else f"at {record.when(row.start)}: {row}"


def scopes_are_named(record: Record) -> Findings:
    """Two healthy hosts name the same timescale if they share a scope, and only then."""
    for calm in record.of("calm"):
        names = {(scope, row.time_line, row.era) for host, scope in record.owed(calm).items()
                 for row in during(record.reads(host), calm["start"], calm["end"]) if row.era}
        kept = len({name[0] for name in names}) == len({name[1:] for name in names}) == len(names)
        yield None if kept else f"at {record.when(calm['start'])}: {names}"


CHECKS: list[Check] = [
    order, commit_wait, one_timescale, doubt_is_reported, no_false_doubt, wild_host_heals,
    creep_is_reported, center_rises, growth, never_too_wide, stranded_refuses, ids_are_unique,
    ids_rise, handle_keeps_its_time, cluster_is_named, scopes_are_named]
