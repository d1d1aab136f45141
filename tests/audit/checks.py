"""The promises, as checks on a record. Each yields one finding for every case that it judges."""

import bisect
import itertools
import math
from collections.abc import Callable, Iterator

from record import (COMMIT_WAIT, DOUBT, MONOTONIC, MS, READ, REMOTE, SECOND, Entry, Record, Row)

# None where the promise was kept.
Findings = Iterator[str | None]
HEALTHY = 5 * MS
ROUNDING_NS = 20
STALL = 150 * MS


def during(rows: list[Row], start: int, end: int) -> list[Row]:
    first = bisect.bisect_left(rows, start, key=lambda row: row.start)
    return list(itertools.takewhile(lambda row: row.end <= end, rows[first:]))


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
            if row.error == 0 and row.kind != DOUBT:
                split[bool(own) and touches(row, own)].append(row)
    return split


def sweep(earlier: list[Row], later: list[Row], claim: Callable[[Row], float],
          limit: Callable[[Row], float]) -> Iterator[tuple[Row, Row, float]]:
    """Pairs each later row with the highest claim that had ended, and says how far that exceeds."""
    ended = sorted(earlier, key=lambda row: row.end)
    best, highest, taken = None, -math.inf, 0
    for row in sorted(later):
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


def eras(record: Record) -> Iterator[tuple[int, int]]:
    """The stretches of real time that lie within one era."""
    # The notice comes with the proposal. An era that no majority ever had excuses nothing.
    notices = {f"era {status['era']} begins" for status in record.statuses()}
    begun = [event["raw_ns"] for event in record.events_of("notice") if event["text"] in notices]
    return itertools.pairwise([record.plan["start"], *begun, 2 ** 63])


def one_timescale(record: Record) -> Findings:
    """Some clock within the rate limits passes through every span: stricter than order."""
    rows = answers(record)[0]
    for start, end in eras(record):
        within = [row for row in rows if start <= row.start and row.end <= end]
        yield from tell(record, beyond_rates(record, within, within))


def doubt_is_reported(record: Record) -> Findings:
    sound, suspect = answers(record)
    for window in record.of("wild"):
        reported = [row for row in record.rows[window["node"]] if row.kind == DOUBT]
        near = [row for row in sound if window["start"] - SECOND < row.start < window["end"]]
        own = [row for row in suspect if touches(row, [window]) and row.kind != MONOTONIC]
        for _, row, excess in beyond_rates(record, near, own):
            if excess > 0:
                covered = any(row.earliest <= doubt.latest and doubt.earliest <= row.latest
                              for doubt in reported)
                yield None if covered else f"no window has {row}, at {record.when(row.start)}"


def no_false_doubt(record: Record) -> Findings:
    """Only a host whose own clocks all went wrong reports a window."""
    wild = record.of("wild") + record.of("astray")
    for host in record.hosts:
        for row in record.rows[host]:
            if row.kind == DOUBT:
                yield None if touches(row, wild) else f"at {record.when(row.start)}: {row}"


def wild_host_heals(record: Record) -> Findings:
    """An error that fits in the round trip goes with the next syncs, and doesn't add up."""
    sound, suspect = answers(record)
    for window in record.of("healed"):
        if stalled(record, window):
            continue
        near = [row for row in sound if window["start"] - SECOND < row.start < window["end"]]
        own = [row for row in suspect if touches(row, [window]) and row.kind == READ]
        yield from tell(record, ((one, two, excess - window["error_ns"])
                                 for one, two, excess in beyond_rates(record, near, own)))


def creep_is_reported(record: Record) -> Findings:
    """A rate far past the bound gives a window, even if the span slides along and stays right."""
    for window in record.of("creep"):
        if not stalled(record, window):
            rows = during(record.rows[window["node"]], window["start"], window["end"])
            yield None if any(row.kind == DOUBT for row in rows) else (
                f"no window from {window['node']} by {record.when(window['end'])}")


def center_rises(record: Record) -> Findings:
    for host in record.hosts:
        rows = [row for row in record.rows[host] if row.kind == MONOTONIC and row.error == 0]
        for one, two in itertools.pairwise(rows):
            rises = (one.earliest + one.latest) // 2 <= (two.earliest + two.latest) // 2
            yield None if rises else f"at {record.when(two.start)}: {one} {two}"


def drift_bound(record: Record) -> float:
    return max((float(each["drift_bound_ppm"]) for each in record.statuses()), default=0) / 1e6


def growth(record: Record) -> Findings:
    """No faster than the drift bound, unless the host's own clocks misbehave or it reboots."""
    bound = drift_bound(record)
    excused = record.of("wild") + record.of("astray") + record.of("parted") + [
        bend for bend in record.of("bend") if bend["verb"] in ("reboot", "suspend")]
    for host in record.hosts:
        own = [window for window in excused if window["node"] == host]
        for one, two in itertools.pairwise(record.reads(host)):
            if one.error == 0 and two.error == 0:
                excess = two.half_width - one.half_width - bound * (two.end - one.start)
                kept = excess <= ROUNDING_NS or touches(one._replace(end=two.end), own)
                yield None if kept else (
                    f"{host} grew {excess:.0f} ns too much at {record.when(two.start)}")


def stalled(record: Record, window: Entry) -> bool:
    """Whether the machine kept a client from running. Only promises of speed are waived then."""
    start, end = window["start"] - STALL, window["end"]
    return any(two.start - one.end > STALL for host in record.hosts
               for one, two in itertools.pairwise(during(record.rows[host], start, end)))


def narrow(record: Record, start: int, end: int) -> Findings:
    if drift_bound(record) * 250 * MS > HEALTHY:
        return  # with such oscillators, one takeover's worth of silence is already too much
    for host in record.hosts:
        for row in during(record.reads(host), start, end):
            kept = row.error == 0 and row.half_width < HEALTHY
            yield None if kept else f"at {record.when(row.start)}: {row}"


def healthy_width(record: Record) -> Findings:
    for calm in record.of("calm"):
        if not stalled(record, calm):
            yield from narrow(record, calm["start"], calm["end"])


def recovery(record: Record) -> Findings:
    """Within 3 s of a steerer's crash, another commits a frame and every host is narrow."""
    for crash in record.of("crash"):
        if stalled(record, crash):
            continue
        due = crash["start"] + 3 * SECOND
        frames = [event for event in record.events_of("frame_committed") if event["raw_ns"] < due]
        fallen = max(event["epoch"] for event in frames if event["raw_ns"] < crash["start"])
        yield None if frames[-1]["epoch"] > fallen else f"no frame by {record.when(due)}"
        yield from narrow(record, due, crash["end"])


def never_too_wide(record: Record) -> Findings:
    limit = record.plan["refuse_ms"] * MS
    for row in itertools.chain(*answers(record)):
        yield None if 0 <= row.half_width <= limit else f"at {record.when(row.start)}: {row}"


def stranded_refuses(record: Record) -> Findings:
    for window in record.of("stranded"):
        for host in window["nodes"]:
            for row in during(record.reads(host), window["start"], window["end"]):
                kept = row.error == window["error"]
                yield None if kept else f"at {record.when(row.start)}: {row}"


def one_steerer(record: Record) -> Findings:
    """A frame that is proposed after a later epoch's election is never committed."""
    proposed: dict[tuple[int, int], bool] = {}
    newest = 0
    # A founder is elected before it hears of the later roster. That epoch must never take effect.
    void = {event["epoch"] for event in record.events_of("elected")
            for window in record.of("contradicted")
            if window["start"] < event["raw_ns"] < window["end"]}
    for event in record.events:
        frame = event["epoch"], event["sequence"]
        if event["kind"] == "elected" and event["epoch"] not in void:
            newest = max(newest, event["epoch"])
        elif event["kind"] == "frame_proposed":
            proposed.setdefault(frame, event["epoch"] == newest)
        elif event["kind"] == "frame_committed":
            yield None if proposed.get(frame) else f"at {record.when(event['raw_ns'])}: {event}"


def epochs_are_new(record: Record) -> Findings:
    winners: dict[int, str] = {}
    for event in record.events_of("elected"):
        yield f"a second election: {event}" if event["epoch"] in winners else None
        yield f"too large for JSON: {event}" if event["epoch"] >= 2 ** 53 else None
        winners[event["epoch"]] = event["server"]
    statuses = record.statuses()
    for status in statuses:
        highest = max((each["epoch"] for each in statuses if each["end"] < status["start"]),
                      default=0)
        kept = winners.get(status["epoch"]) == status["steerer"] and status["epoch"] >= highest
        yield None if kept else f"at {record.when(status['start'])}, after {highest}: {status}"


def rosters_are_new(record: Record) -> Findings:
    """A version names one roster, and an acknowledged change leaves its old version for good."""
    statuses = record.statuses()
    rosters: dict[int, set[str]] = {}
    for status in statuses:
        rosters.setdefault(status["roster_version"], set(status["members"]))
        yield None if rosters[status["roster_version"]] == set(status["members"]) else (
            f"a version is reused at {record.when(status['start'])}: {status}")
    for change in [each for each in record.of("change") if each["acknowledged"]]:
        before = [each["roster_version"] for each in statuses if each["end"] < change["start"]
                  and (change["node"] in each["members"]) != (change["verb"] == "add")]
        for status in [each for each in statuses if each["start"] > change["end"]]:
            yield None if status["roster_version"] > max(before, default=0) else (
                f"a version is back at {record.when(status['start'])}: {status}")


def changes_last(record: Record) -> Findings:
    """Of opposite changes that overlap either may come last, but the outcome must then stay."""
    changes, statuses = record.of("change"), record.statuses()
    for change in [each for each in changes if each["acknowledged"]]:
        others = [each for each in changes if each is not change
                  and each["node"] == change["node"] and each["end"] > change["start"]]
        opposite = [each for each in others if each["verb"] != change["verb"]]
        rivals = [each for each in opposite
                  if each["acknowledged"] and each["start"] < change["end"]]
        undoing = [each for each in others if each not in rivals] if rivals else opposite
        # A recovery removes members, and may lose what only they had saved.
        undoing += [each for each in record.of("recover") if each["start"] > change["start"]]
        since = max(each["end"] for each in [change, *rivals])
        until = min((each["start"] for each in undoing), default=2 ** 63)
        seen = [(status["start"], change["node"] in status["members"]) for status in statuses
                if since < status["start"] and status["end"] < until]
        for instant, member in seen:
            kept = member == (seen[0][1] if rivals else change["verb"] == "add")
            yield None if kept else f"{change} is undone at {record.when(instant)}"


def catches_up_first(record: Record) -> Findings:
    for window in record.of("stale"):
        for event in record.events_of("elected") + record.events_of("frame_committed"):
            if window["start"] < event["raw_ns"] < window["end"]:
                yield f"stale servers made a majority at {record.when(event['raw_ns'])}: {event}"
        for status in record.of("status"):
            if window["start"] < status["start"] and status["end"] < window["end"]:
                for name in window["nodes"]:
                    state, width = status["members"].get(name, ("unreachable", None))
                    kept = state in ("catching_up", "unreachable") and width is None
                    yield None if kept else f"{name} at {record.when(status['start'])}: {status}"
    for window in record.of("mute"):
        answered = [row for rows in record.rows.values()
                    for row in during(rows, window["start"], window["end"])
                    if row.kind == REMOTE and row.error == 0]
        yield f"a stale server answered: {answered[0]}" if answered else None


def strays_wait(record: Record) -> Findings:
    """Servers on disks from before a change that the hosts know of commit no frame."""
    for window in record.of("contradicted"):
        frames = [event for event in record.events_of("frame_committed")
                  if window["start"] < event["raw_ns"] < window["end"]]
        yield f"at {record.when(frames[0]['raw_ns'])}: {frames[0]}" if frames else None


def last_recovery_wins(record: Record) -> Findings:
    """Servers that return with another history join this one, and say what that undoes."""
    for window in record.of("meeting"):
        for status in record.statuses():
            if window["start"] < status["start"] and status["end"] < window["end"]:
                kept = set(window["winners"]) <= set(status["members"]) and not (
                    set(window["absent"]) & set(status["members"]))
                yield None if kept else f"at {record.when(status['start'])}: {status}"
        alarmed = {event["server"] for event in record.events_of("alarm")
                   if window["start"] < event["raw_ns"] < window["end"]
                   and "undone" in event["text"]}
        yield None if alarmed & set(window["losers"]) else (
            f"no alarm from {window['losers']} by {record.when(window['end'])}")


def stays_up(record: Record) -> Findings:
    """No program ended by itself, and the cluster was healthy again after each episode."""
    yield from (None for _ in record.of("calm"))
    yield from (f"at {record.when(each['end'])}: {each['text']}" for each in record.of("failure"))


CHECKS: list[Callable[[Record], Findings]] = [
    order, commit_wait, one_timescale, doubt_is_reported, no_false_doubt, wild_host_heals,
    creep_is_reported, center_rises, healthy_width, growth, recovery, never_too_wide,
    stranded_refuses, one_steerer, epochs_are_new, rosters_are_new, changes_last, catches_up_first,
    strays_wait, last_recovery_wins, stays_up]
