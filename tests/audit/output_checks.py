"""The promises on UTC, the agent's NTP and ClockBound's library and segments, as checks."""

import math

from checks import (Check, Findings, answers, beyond_rates, during, grouped, stalled, sweep, tell,
                    touches)
from record import LIBRARY, MS, NTP, PAST_UTC, SEGMENT, UTC, Record
from width_checks import healthy_limit


def holds_the_time(record: Record, kind: int) -> Findings:
    """These name no timescale, so each answer must fit the audited cluster's spans of its time."""
    spans = [row for row in answers(record)[0] if row.cluster == record.cluster]
    wrong = record.of("wild") + record.of("astray")
    if kind != LIBRARY:  # which alone can keep to its cluster when the agent leaves that
        wrong += record.of("misfiled")
    own = sorted(row._replace(cluster=record.cluster, scope_id=spans[0].scope_id)
                 for row in record.outputs
                 if row.kind == kind and row.error == 0 and not touches(row, wrong))
    for earlier, later in (spans, own), (own, spans):
        yield from tell(record, sweep(earlier, later, lambda row: row.earliest,
                                      lambda row: row.latest))
    for era in grouped(spans, lambda row: row.era):
        within = during(own, min(era).start, max(era).start)
        yield from tell(record, beyond_rates(record, era, within))
        yield from tell(record, beyond_rates(record, within, era))


def ntp_holds_the_time(record: Record) -> Findings:
    yield from holds_the_time(record, NTP)


def library_holds_the_time(record: Record) -> Findings:
    yield from holds_the_time(record, LIBRARY)


def segments_hold_the_time(record: Record) -> Findings:
    yield from holds_the_time(record, SEGMENT)


def holds_utc(record: Record, kind: int, widest: float) -> Findings:
    wild, base = record.of("wild") + record.of("astray"), record.plan["utc_base"]
    for row in record.outputs:
        if row.kind == kind and row.error == 0 and not touches(row, wild):
            kept = row.earliest <= base + row.end and base + row.start <= row.latest and (
                row.half_width <= widest)
            yield None if kept else f"at {record.when(row.start)}, UTC {base + row.start}: {row}"


def utc_is_contained(record: Record) -> Findings:
    yield from holds_utc(record, UTC, record.plan["refuse_ms"] * MS)


def past_utc_is_contained(record: Record) -> Findings:
    yield from holds_utc(record, PAST_UTC, math.inf)


def outputs_answer(record: Record) -> Findings:
    """On a healthy host. Segments may not, since the wall clock can be far from cluster time."""
    limit = healthy_limit(record)
    for calm in record.of("calm"):
        if not stalled(record, calm):
            for row in during(record.outputs, calm["start"], calm["end"]):
                if row.kind in (NTP, LIBRARY):
                    kept = row.error == 0 and row.half_width < limit
                    yield None if kept else f"at {record.when(row.start)}: {row}"


def outputs_refuse(record: Record) -> Findings:
    """When reads are refused. Nothing can take back a segment whose agent has stopped."""
    for window in record.of("stranded"):
        for row in during(record.outputs, window["start"], window["end"]):
            if row.client in window["nodes"] and row.kind in (NTP, LIBRARY, UTC):
                yield None if row.error != 0 else f"at {record.when(row.start)}: {row}"


CHECKS: list[Check] = [ntp_holds_the_time, library_holds_the_time, segments_hold_the_time,
                       utc_is_contained, past_utc_is_contained, outputs_answer, outputs_refuse]
