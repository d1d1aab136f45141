"""Plants one violation of each kind in a copy of a good record, so that no check can go blind."""

import itertools
from collections.abc import Iterator
from dataclasses import replace
from operator import itemgetter

import checks
import output_checks
import steering_checks
import width_checks
from checks import Check
from record import (CLUSTER, COMMIT_WAIT, DOUBT, FORKED_ID, ID, LIBRARY, MONOTONIC, MS, NTP,
                    PAST_UTC, READ, REMOTE, SCOPES, SECOND, SEGMENT, TOO_WIDE, UTC, Entry, Record,
                    Row)


def with_row(record: Record, row: Row) -> Record:
    own = sorted(record.rows[row.client] + [row])
    return replace(record, rows={**record.rows, row.client: own})


def with_output(record: Record, row: Row) -> Record:
    return replace(record, outputs=sorted(record.outputs + [row]))


def with_event(record: Record, *events: Entry) -> Record:
    return replace(record, events=sorted(record.events + list(events), key=itemgetter("raw_ns")))


def with_entry(record: Record, *entries: Entry) -> Record:
    return replace(record, entries=record.entries + list(entries))


def echo(row: Row, low: int, high: int, kind: int = READ) -> Row:
    """An answer right after `row`."""
    return row._replace(start=row.end + 1, end=row.end + 2, earliest=low, latest=high, kind=kind)


def read_in(record: Record, window: Entry, kind: int = READ, host: str = "h1") -> Row:
    rows = checks.during(record.rows[host], window["start"], window["end"])
    return [row for row in rows if row.kind == kind and (row.error == 0 or kind == READ)][-1]


def last_calm(record: Record) -> Entry:
    """In which h1 has this scope. A stall of the machine may have left it with no answer."""
    return [calm for calm in record.of("calm") if "h1" in record.owed(calm) and any(
        row.error == 0 for row in checks.during(record.reads("h1"), calm["start"], calm["end"])[-1:]
    )][-1]


def forged_healing(record: Record) -> Iterator[tuple[Check, Record]]:
    """After the run, a settling with no fault before it, which ends in a wide or a refused read."""
    read = read_in(record, last_calm(record))
    start = max(rows[-1].end for rows in record.rows.values() if rows) + 100 * SECOND
    end = start + 4 * SECOND
    quiet = with_entry(record, *(
        {"what": what, "start": at, "end": until} for what, at, until in (
            ("settle", start - 2, start - 2), ("calm", start - 1, start - 1),
            ("settle", start, end), ("calm", end, end + 1))),
        {**record.owed_at(read.start), "start": start, "end": start})
    wide = 2 * (6 * MS + width_checks.left_by_outages(record, start, record.scope))
    late = read._replace(start=end, end=end + 1, earliest=0, latest=wide)
    for row in late, late._replace(latest=0, error=TOO_WIDE):
        yield width_checks.heals_in_time, with_row(quiet, row)


def forged_reads(record: Record) -> Iterator[tuple[Check, Record]]:
    last = last_calm(record)
    read = read_in(record, last)
    wait, steady, made = (read_in(record, {**last, "start": 0}, kind)
                          for kind in (COMMIT_WAIT, MONOTONIC, ID))
    limit = record.plan["refuse_ms"] * MS
    for check, row in (
            (checks.order, echo(read, read.earliest - MS, read.earliest - 1)),
            (checks.commit_wait, echo(wait, wait.earliest, wait.latest)),
            (checks.one_timescale, echo(read, read.latest + MS, read.latest + 2 * MS)),
            (checks.center_rises, echo(steady, steady.earliest - 2, steady.latest, MONOTONIC)),
            (checks.no_false_doubt, echo(read, read.earliest, read.latest, DOUBT)),
            (checks.growth, echo(read, read.earliest - MS // 10, read.latest)),
            (checks.order, echo(made, made.earliest - MS, made.earliest - 1, ID)),
            (checks.ids_are_unique, echo(made, made.earliest, made.latest, FORKED_ID)),
            (checks.ids_rise, echo(made, made.earliest, made.latest - 1, ID)),
            (checks.handle_keeps_its_time, echo(read, 0, 0)._replace(cluster=read.cluster ^ 1)),
            (checks.handle_keeps_its_time, echo(read, 0, 0)._replace(era=read.era - 1)),
            (checks.scopes_are_named, read._replace(scope_id=read.scope_id ^ 2)),
            (checks.never_too_wide, echo(read, read.earliest, read.earliest + 2 * limit + 1))):
        yield check, with_row(record, row)
    for check, what in (width_checks.healthy_width, "calm"), (width_checks.recovery, "crash"):
        for window in [each for each in record.of(what) if not checks.stalled(record, each)][:1]:
            yield check, with_row(record, read._replace(start=window["end"] - 1, end=window["end"],
                                                        earliest=0, latest=10 * MS))
    yield from forged_healing(record)
    for window in record.of("stranded")[:1]:
        for host in set(window["nodes"]) & set(record.owed(window)):
            refused = read_in(record, window, host=host)
            yield checks.stranded_refuses, with_row(record, refused._replace(error=0))
    for window in [each for each in record.of("healed") if not checks.jittery(record, each)
                   and each["node"] in record.owed(each)][:1]:
        # A host is judged by the others' spans, so it errs by too much only beyond one of those.
        sound = checks.during(sorted(checks.answers(record)[0]), window["start"], window["end"])[0]
        ahead = sound.latest + 2 * window["error_ns"] + 2 * (sound.end - sound.start)
        yield checks.wild_host_heals, with_row(
            record, echo(sound, ahead, ahead)._replace(client=window["node"]))
    yield checks.creep_is_reported, with_entry(
        record, {"what": "creep", "node": read.client, "start": read.start, "end": read.start})
    if any(True for _ in checks.doubt_is_reported(record)):
        silent = {client: [row for row in rows if row.kind != DOUBT]
                  for client, rows in record.rows.items()}
        yield checks.doubt_is_reported, replace(record, rows=silent)


def forged_steering(record: Record) -> Iterator[tuple[Check, Record]]:
    first, after = record.events_of("elected")[0], record.statuses()[-1]["end"] + SECOND
    late = {**first, "raw_ns": after, "sequence": 10 ** 9}
    yield steering_checks.one_steerer, with_event(record, {**late, "kind": "frame_proposed"},
                                                  {**late, "kind": "frame_committed"})
    yield steering_checks.epochs_are_new, with_event(record, late)
    yield steering_checks.epochs_are_new, with_event(record, {**late, "epoch": 2 ** 53})
    around = {"start": after - 1, "end": after + 1}
    contradicted = with_entry(record, {"what": "contradicted", **around})
    yield steering_checks.strays_wait, with_event(contradicted, {**late, "kind": "frame_committed"})
    void = {**late, "epoch": 2 ** 52}
    yield steering_checks.one_steerer, with_event(contradicted, void, *(
        {**void, "kind": kind, "raw_ns": after + SECOND}
        for kind in ("frame_proposed", "frame_committed")))
    for window in record.of("stale")[:1]:
        yield steering_checks.catches_up_first, with_event(
            record, {**late, "raw_ns": window["end"] - 1})
    status = {**record.statuses()[-1], "start": after, "end": after}
    yield steering_checks.epochs_are_new, with_entry(
        record, {**status, "epoch": first["epoch"], "steerer": first["server"]})
    yield steering_checks.rosters_are_new, with_entry(record, {**status, "members": {}})
    for change in [each for each in record.of("change")[-1:] if each["acknowledged"]]:
        undone = {} if change["verb"] == "add" else {change["node"]: None}
        yield steering_checks.changes_last, with_entry(record, {**status, "members": undone})
    opposed = [{"what": "change", **around, "node": "new", "verb": verb, "acknowledged": True}
               for verb in ("add", "remove")]
    flips = [{**status, "start": after + later, "end": after + later, "members": members}
             for later, members in ((2, {**status["members"], "new": None}),
                                    (3, status["members"]))]
    yield steering_checks.changes_last, with_entry(record, *opposed, *flips)
    meeting = {"what": "meeting", **around, "losers": [late["server"]], "winners": ["gone"],
               "absent": []}
    yield steering_checks.last_recovery_wins, with_entry(record, meeting)
    alarmed = with_event(record, {**late, "kind": "alarm", "text": "undone"})
    yield steering_checks.last_recovery_wins, with_entry(with_entry(alarmed, meeting), status)
    yield steering_checks.stays_up, with_entry(
        record, {**status, "what": "failure", "text": "forged"})
    yield steering_checks.versions_rise, with_entry(record, {**status, "roster_version": 0})
    yield steering_checks.false_word_is_refused, with_entry(
        record, {**around, "what": "false word", "code": 0})
    for window in record.of("mute")[:1]:
        answer = read_in(record, window)._replace(kind=REMOTE, error=0)
        yield steering_checks.catches_up_first, with_row(record, answer)
    for crash in [each for each in record.of("crash") if not checks.stalled(record, each)][:1]:
        yield steering_checks.successor_is_prompt, replace(
            record, events=[event for event in record.events if event["raw_ns"] < crash["start"]])


def forged_outputs(record: Record) -> Iterator[tuple[Check, Record]]:
    read = read_in(record, last_calm(record))
    yield checks.cluster_is_named, with_row(record, read._replace(cluster=read.cluster ^ 1))
    for check, kind, time in ((output_checks.ntp_holds_the_time, NTP, read.earliest - 1),
                              (output_checks.library_holds_the_time, LIBRARY, read.latest + MS),
                              (output_checks.segments_hold_the_time, SEGMENT, read.latest + MS)):
        yield check, with_output(record, echo(read, time, time, kind))
    utc = record.plan["utc_base"] + read.end
    for check, kind in ((output_checks.utc_is_contained, UTC),
                        (output_checks.past_utc_is_contained, PAST_UTC)):
        answered = any(row.kind == kind and row.error == 0 for row in record.outputs)
        for low, high in (utc - MS, utc), (utc + 3, utc + MS):
            yield check, with_output(record, echo(read, low, high, kind)) if answered else record
    yield output_checks.utc_is_contained, with_output(
        record, echo(read, utc - SECOND, utc + SECOND, UTC))
    for calm in [each for each in record.of("calm") if not checks.stalled(record, each)][:1]:
        silence = read_in(record, calm)._replace(kind=NTP, error=-1)
        yield output_checks.outputs_answer, with_output(record, silence)
    for window in record.of("stranded")[:1]:
        answer = read_in(record, window, host=window["nodes"][0])._replace(kind=LIBRARY, error=0)
        yield output_checks.outputs_refuse, with_output(record, answer)


def verdicts(record: Record) -> Iterator[tuple[str, bool]]:
    """Each forgery's check, and whether that caught it."""
    for scope, name in SCOPES.items():
        view = record.in_scope(scope)
        more = (forged_steering(view), forged_outputs(view)) if scope == CLUSTER else ()
        for check, forged in itertools.chain(forged_reads(view), *more):
            yield f"{check.__name__} in the {name} scope", any(check(forged))
