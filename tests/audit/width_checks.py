"""Promise 2, as checks on a record's rows in one kind of scope.

They excuse a wide or refused read only by the three exceptions of docs/guarantees.md, or because
this machine itself stalled.
"""

from checks import HEALTHY, Check, Findings, drift_bound, during, stalled
from record import CLUSTER, MS, REGION, SECOND, Entry, Record

GRACE = 3 * SECOND


def healthy_limit(record: Record) -> float:
    """5 ms, unless the oscillators are so poor that a second without a frame costs more."""
    return max(HEALTHY, drift_bound(record) * SECOND)


def left_by_outages(record: Record, at: int, scope: int) -> int:
    """The most that earlier outages had left of a server's half-width."""
    earlier = [status for status in record.statuses() if status["end"] <= at]
    return int(earlier[-1]["recovery_ns"][scope]) if earlier else 0


def scope_offset(record: Record, calm: Entry) -> float:
    """The most that D can be. Lost frames raise it at the slew, up to half the refusal limit."""
    plan = record.plan
    highest: float = plan["refuse_ms"] * MS / 2
    elapsed = calm["end"] - plan["start"]
    risen: float = (plan["wan_ms"] + 0.5) * MS + plan["slew_ppm"] / 1e6 * elapsed
    return highest if record.owed_at(calm["start"])["frameless"] else min(risen, highest)


def narrow(record: Record, window: Entry, after: int = 0) -> Findings:
    if stalled(record, window):
        return
    limit = healthy_limit(record)
    if record.scope != CLUSTER and record.owed_at(window["start"])["offset_lasts"]:
        limit += scope_offset(record, window) + left_by_outages(record, window["start"], CLUSTER)
    for host in record.owed(window):
        for row in during(record.reads(host), window["start"] + after, window["end"]):
            kept = row.error == 0 and row.half_width < limit
            yield None if kept else f"at {record.when(row.start)}: {row}"


def healthy_width(record: Record) -> Findings:
    for calm in record.of("calm"):
        yield from narrow(record, calm)


def recovery(record: Record) -> Findings:
    """Every host is narrow within 3 s of a steerer's crash, or of a lossless `recover`."""
    for window in record.of("crash") + record.of("recovered"):
        yield from narrow(record, window, GRACE)


def names_a_wait(status: Entry) -> bool:
    return any(wait.get("left_ns") or "`spanclock " in wait["remedy"]
               for wait in status["waits"] or [])


def takes_state(record: Record, entry: Entry) -> bool:
    """Whether a server loses its clock, its disk or its seat by this."""
    if entry["what"] != "bend":
        return entry["what"] in ("disk", "change", "restore", "recover")
    sound_rate = entry["verb"] == "rate" and abs(entry["amount"]) <= record.plan["oscillator_ppm"]
    return entry["node"] not in record.hosts and entry["verb"] != "wall" and not sound_rate


def is_step(record: Record, entry: Entry) -> bool:
    """Whether a server's wall clock steps forward, which costs it its time as a reboot does."""
    return entry.get("verb") == "wall" and entry["amount"] > 0 and entry["node"] not in record.hosts


def is_outage(record: Record, faults: list[Entry], since: int) -> bool:
    """Whether these may have left a site under two sound servers, or the cluster no majority."""
    earlier = [status for status in record.statuses() if status["end"] <= since]
    if not earlier or any(each["what"] in ("change", "recover") or each.get("cuts")
                          or any(each.get("weather", {}).values()) for each in faults):
        return True
    homes = earlier[-1]["homes"]
    hit = homes.keys() & {each.get("node") for each in faults if each["what"] in ("kill", "pause")
                          or takes_state(record, each) or is_step(record, each)}
    sound = [site for server, site in homes.items() if server not in hit]
    return 2 * len(sound) <= len(homes) or any(sound.count(homes[server]) < 2 for server in hit)


def untested_steps(record: Record, faults: list[Entry]) -> int:
    """Forward steps of servers' wall clocks, among faults that may have kept witnesses away."""
    if not any(each["what"] in ("kill", "pause") or each.get("cuts") or takes_state(record, each)
               for each in faults):
        return 0
    rebooted = {each["node"] for each in faults if each.get("verb") == "reboot"}
    return sum(each["amount"] for each in faults
               if is_step(record, each) and each["node"] not in rebooted)


def way_to_hosts(record: Record, faults: list[Entry]) -> float:
    """The longest round trip, if a site may have had under three sound hosts to hand time back."""
    plan = record.plan
    short = plan["hosts_per_site"] < 3 or any(
        each.get("node") in record.hosts or each.get("cuts") for each in faults)
    return float(2 * plan["floor_ms"] + plan["wan_ms"]) * MS if short else 0


def first_excess(record: Record, trouble: Entry, calm: Entry) -> float:
    """By how much exception 2 lets a half-width start higher once the trouble is over."""
    faults = [each for each in record.entries if each["what"] != "status"
              and trouble["start"] <= each["start"] <= min(trouble["end"], calm["start"])]
    excess: float = left_by_outages(record, trouble["start"], record.scope)
    lost = is_outage(record, faults, trouble["start"]) and any(
        takes_state(record, each) or is_step(record, each) for each in faults)
    new_region = any("--region" in each.get("words", ()) for each in faults)
    if lost:
        excess += way_to_hosts(record, faults) + untested_steps(record, faults) / 2
    if lost or (new_region and record.scope == REGION):
        excess += drift_bound(record) * (trouble["end"] - trouble["start"])
        excess += 0 if record.scope == CLUSTER else scope_offset(record, calm)
    return excess


def heals_in_time(record: Record) -> Findings:
    """Once no fault has been in force for 3 s, every read succeeds and is within the limit."""
    plan, began = record.plan, record.plan["start"]
    fading = (plan["slew_ppm"] - plan["oscillator_ppm"]) / 1e6
    for settle, calm in record.healings():
        waits = [status["end"] for status in record.of("status")
                 if settle["start"] <= status["start"] <= settle["end"] and names_a_wait(status)]
        due = max(waits, default=settle["start"]) + GRACE
        trouble, began = {"start": began, "end": due}, calm["end"]
        usual, excess = healthy_limit(record), first_excess(record, trouble, calm)
        if calm.get("still_wide"):
            # Nothing else judges it, so it must fall from where it was, however much was allowed.
            excess = min(excess, left_by_outages(record, due, record.scope))
            yield None if due < calm["end"] - 10 * GRACE else f"waits until {record.when(due)}"
        elif stalled(record, {"start": due - GRACE, "end": calm["end"]}):
            continue
        for host in record.owed(calm):
            for row in during(record.reads(host), due, calm["end"]):
                limit = usual + max(excess - fading * (row.start - due), 0)
                kept = limit > (plan["refuse_ms"] * MS if row.error else row.half_width)
                yield None if kept else (
                    f"at {record.when(row.start)}, where {limit / MS:.2f} ms is allowed: {row}")


CHECKS: list[Check] = [healthy_width, recovery, heals_in_time]
