"""Plants one violation of each kind in a copy of a good record, so that no check can go blind."""

from collections.abc import Callable, Iterator
from operator import itemgetter

import checks
from record import COMMIT_WAIT, DOUBT, MONOTONIC, MS, READ, REMOTE, SECOND, Entry, Record, Row

Check = Callable[[Record], checks.Findings]


def with_row(record: Record, row: Row) -> Record:
    return Record({**record.rows, row.client: sorted(record.rows[row.client] + [row])},
                  record.events, record.entries)


def with_event(record: Record, *events: Entry) -> Record:
    return Record(record.rows, sorted(record.events + list(events), key=itemgetter("raw_ns")),
                  record.entries)


def with_entry(record: Record, entry: Entry) -> Record:
    return Record(record.rows, record.events, record.entries + [entry])


def echo(row: Row, low: int, high: int, kind: int = READ) -> Row:
    """An answer right after `row`."""
    return Row(row.end + 1, row.end + 2, low, high, kind, 0, row.client)


def read_in(record: Record, window: Entry, kind: int = READ, host: str = "h1") -> Row:
    rows = checks.during(record.rows[host], window["start"], window["end"])
    return [row for row in rows if row.kind == kind][-1]


def forged_reads(record: Record) -> Iterator[tuple[Check, Record]]:
    last = {"start": 0, "end": record.of("calm")[-1]["end"]}
    read, wait = read_in(record, last), read_in(record, last, COMMIT_WAIT)
    steady = read_in(record, last, MONOTONIC)
    limit = record.plan["refuse_ms"] * MS
    for check, row in (
            (checks.order, echo(read, read.earliest - MS, read.earliest - 1)),
            (checks.commit_wait, echo(wait, wait.earliest, wait.latest)),
            (checks.one_timescale, echo(read, read.latest + MS, read.latest + 2 * MS)),
            (checks.center_rises, echo(steady, steady.earliest - 2, steady.latest, MONOTONIC)),
            (checks.no_false_doubt, echo(read, read.earliest, read.latest, DOUBT)),
            (checks.growth, echo(read, read.earliest - MS // 10, read.latest)),
            (checks.never_too_wide, echo(read, read.earliest, read.earliest + 2 * limit + 1))):
        yield check, with_row(record, row)
    for check, what in ((checks.healthy_width, "calm"), (checks.recovery, "crash")):
        for window in [each for each in record.of(what) if not checks.stalled(record, each)][:1]:
            yield check, with_row(record, Row(window["end"] - 1, window["end"], 0, 10 * MS, READ, 0,
                                              "h1"))
    for window in record.of("stranded")[:1]:
        refused = read_in(record, window, host=window["nodes"][0])
        yield checks.stranded_refuses, with_row(record, refused._replace(error=0))
    for window in record.of("mute")[:1]:
        yield checks.catches_up_first, with_row(
            record, Row(window["start"], window["start"], 0, 0, REMOTE, 0, "command"))
    for window in [each for each in record.of("healed") if not checks.stalled(record, each)][:1]:
        healed = read_in(record, window, host=window["node"])
        ahead = healed.latest + 2 * window["error_ns"]
        yield checks.wild_host_heals, with_row(record, echo(healed, ahead, ahead))
    leap = echo(read, read.latest + MS, read.latest + 2 * MS)
    stillborn = {**record.events[0], "kind": "notice", "text": "era 1 begins", "raw_ns": leap.start}
    cut = {client: [row for row in rows if row.end <= read.end]
           for client, rows in record.rows.items()}
    yield checks.one_timescale, with_event(
        with_row(Record(cut, record.events, record.entries), leap), stillborn)
    yield checks.creep_is_reported, with_entry(
        record, {"what": "creep", "node": read.client, "start": read.start, "end": read.start})
    if any(True for _ in checks.doubt_is_reported(record)):
        silent = {client: [row for row in rows if row.kind != DOUBT]
                  for client, rows in record.rows.items()}
        yield checks.doubt_is_reported, Record(silent, record.events, record.entries)


def forged_steering(record: Record) -> Iterator[tuple[Check, Record]]:
    first, after = record.events_of("elected")[0], record.statuses()[-1]["end"] + SECOND
    late = {**first, "raw_ns": after, "sequence": 10 ** 9}
    yield checks.one_steerer, with_event(record, {**late, "kind": "frame_proposed"},
                                         {**late, "kind": "frame_committed"})
    yield checks.epochs_are_new, with_event(record, late)
    yield checks.epochs_are_new, with_event(record, {**late, "epoch": 2 ** 53})
    around = {"start": after - 1, "end": after + 1}
    contradicted = with_entry(record, {"what": "contradicted", **around})
    yield checks.strays_wait, with_event(contradicted, {**late, "kind": "frame_committed"})
    void = {**late, "epoch": 2 ** 52}
    yield checks.one_steerer, with_event(contradicted, void, *(
        {**void, "kind": kind, "raw_ns": after + SECOND}
        for kind in ("frame_proposed", "frame_committed")))
    for window in record.of("stale")[:1]:
        yield checks.catches_up_first, with_event(record, {**late, "raw_ns": window["end"] - 1})
    status = {**record.statuses()[-1], "start": after, "end": after}
    yield checks.epochs_are_new, with_entry(
        record, {**status, "epoch": first["epoch"], "steerer": first["server"]})
    yield checks.rosters_are_new, with_entry(record, {**status, "members": {}})
    for change in [each for each in record.of("change")[-1:] if each["acknowledged"]]:
        undone = {} if change["verb"] == "add" else {change["node"]: None}
        yield checks.changes_last, with_entry(record, {**status, "members": undone})
    opposed = [{"what": "change", **around, "node": "new", "verb": verb, "acknowledged": True}
               for verb in ("add", "remove")]
    flips = [{**status, "start": after + later, "end": after + later, "members": members}
             for later, members in ((2, {**status["members"], "new": None}),
                                    (3, status["members"]))]
    yield checks.changes_last, Record(record.rows, record.events, record.entries + opposed + flips)
    meeting = {"what": "meeting", **around, "losers": [late["server"]], "winners": ["gone"],
               "absent": []}
    yield checks.last_recovery_wins, with_entry(record, meeting)
    alarmed = with_event(record, {**late, "kind": "alarm", "text": "undone"})
    yield checks.last_recovery_wins, with_entry(with_entry(alarmed, meeting), status)
    yield checks.stays_up, with_entry(record, {**status, "what": "failure", "text": "forged"})


def verdicts(record: Record) -> Iterator[tuple[str, bool]]:
    """Each forgery's check, and whether that caught it."""
    for forgeries in (forged_reads, forged_steering):
        for check, forged in forgeries(record):
            yield check.__name__, any(check(forged))
