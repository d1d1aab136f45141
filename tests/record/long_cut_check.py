"""long_cut_check.py FOLDER: judges a record of long_cut.py against the manual. Exit 1 if a promise
is broken. FORGE=NAME first plants an error in the record, which the check of that name must find.
With FORGE=all, it does that for each check in turn, and exits 1 if one finds nothing."""
import collections
import json
import os
import random
import subprocess as sp
import sys
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

S, MS = 10**9, 10**6
SCOPES = ["cluster", "site", "r1"]
PREFIXES = {"cluster": "", "site": "site_", "r1": "region_"}
WHO, SCOPE, BEGAN, ENDED, EARLIEST, LATEST, ERROR, IDENTITY = range(8)
REMOTE = 200  # the recorder's number for site a's program with no agent
RATE = 250.1e-6  # the most by which a scope's time may run fast or slow
LIMIT = 5 * MS
Rows = NDArray[np.int64]
Entry = dict[str, Any]
Findings = Iterator[str]

FOLDER = Path(sys.argv[1])
figures: dict[str, Any] = collections.defaultdict(int)


def lines(name: str) -> list[Entry]:
    return [json.loads(line) for line in open(FOLDER / name)]


LOG, CALLS = lines("log.jsonl"), lines("calls.jsonl")


def notes(what: str) -> list[Entry]:
    return [entry for entry in LOG if entry["what"] == what]


def calls(what: str) -> list[Entry]:
    return [dict(call) for call in CALLS if call["what"] == what]


def recorded(folder: str) -> Rows:
    return np.fromfile(FOLDER / folder / "rows", np.int64).reshape(-1, 8)


HOSTS, WORLD = notes("plan")[0]["hosts"], notes("world")[0]
CUT, HEAL, POWER_CUT, POWER_BACK, END = (
    notes(what)[0]["b"] for what in ("cut", "heal", "power_cut", "power_back", "end"))
KEPT = ["site"] if WORLD["scope"] == "site" else ["site", "r1"]  # the scopes inside the cut
INSIDE = [host for host in HOSTS if host in WORLD["inside"]]
STEADY = [host for host in INSIDE if host not in (WORLD["survivor"], WORLD["old_agent"])]
ROWS = {"new": recorded("."), "old": recorded("old")}
LEDGER = lines("end.ledger")


def when(at: int) -> str:
    return f"at {(at - CUT) / S:.2f} s"


def reads(host: str | int, scope: str, since: int, until: int, library: str = "new") -> Rows:
    rows, who = ROWS[library], host if isinstance(host, int) else HOSTS.index(host)
    return rows[(rows[:, WHO] == who) & (rows[:, SCOPE] == SCOPES.index(scope))
                & (rows[:, BEGAN] > since) & (rows[:, ENDED] < until)]


def half(rows: Rows) -> Rows:
    return (rows[:, LATEST] - rows[:, EARLIEST]) // 2


def is_wild(event: Entry) -> bool:
    return any(event["host"] == e["node"] and e["a"] < event["b"] < e["b"] for e in notes("wild"))


def gather_spans() -> dict[str, Rows]:
    """Of the scopes that site a is in, by both libraries, the ledger and remote reads."""
    rows, spans = np.concatenate(list(ROWS.values())), {}
    sound = [event for event in LEDGER if not is_wild(event)]
    for scope, prefix in PREFIXES.items():
        first = reads("ha1", scope, 0, CUT)[-1]
        fields = "a", "b", prefix + "earliest_ns", prefix + "latest_ns"
        stamped = [[HOSTS.index(e["host"]), first[SCOPE], *map(e.get, fields), 0, first[IDENTITY]]
                   for e in sound if fields[2] in e and (scope != "site" or e["host"][1] == "a")]
        same = (rows[:, [SCOPE, ERROR, IDENTITY]] == first[[SCOPE, ERROR, IDENTITY]]).all(axis=1)
        both = np.concatenate([rows[same], stamped])
        spans[scope] = both[np.argsort(both[:, ENDED])]
    return spans


SPANS = gather_spans()
RESUMED = int(SPANS["site"][(SPANS["site"][:, BEGAN] > POWER_BACK)
                            & (SPANS["site"][:, WHO] == 0)][0, ENDED])


def recorders(forge: bool) -> Findings:
    """What both recorders found, as they judged every read, id, wait and watermark."""
    for folder in ".", "old":
        online = json.loads((FOLDER / folder / "online.json").read_text())
        for kind in "reads", "remote", "waits", "queued", "watermarks":
            figures[kind + "_by_old_library" * (folder == "old")] = online[kind]
        forged = [{"kind": "watermark", "who": 0, "scope": "site", "t": CUT}] * forge
        for flag in lines(f"{folder}/bad.jsonl") + forged:
            host, at = HOSTS[flag["who"]] if flag["who"] < REMOTE else "remote", flag["t"]
            # A step shows only once spans have narrowed. `rates` judges each side of it.
            stepped = flag["scope"] == "site" and at > RESUMED - S
            unsynced = [(e["a"], e["b"]) for e in notes("lapse")]
            unsynced.append((POWER_CUT, notes("survivor_heard")[0]["b"]))
            lapsed = (host == WORLD["survivor"] and flag["scope"] != "cluster"
                      and any(a + 8 * S < at < b for a, b in unsynced))
            if not {"too_slow": stepped, "too_fast": stepped, "growth": lapsed}.get(flag["kind"]):
                yield f"{folder}: {host} {when(at)}: {flag}"


def order(forge: bool) -> Findings:
    for scope, rows in SPANS.items():
        rows = rows.copy()
        rows[half(rows).argmin(), EARLIEST : LATEST + 1] -= 25 * MS * forge
        earlier = np.searchsorted(rows[:, ENDED], rows[:, BEGAN])
        highest = np.maximum.accumulate(rows[:, EARLIEST])[earlier - 1]
        figures["reads_ordered_across_libraries"] += len(rows)
        for row in rows[(earlier > 0) & (highest > rows[:, LATEST])]:
            yield f"reader {row[WHO]} is out of order in {scope} {when(row[BEGAN])}"


def rates(forge: bool) -> Findings:
    """One time within the rate limits passes through a scope's spans, except at its resume."""
    for scope, rows in SPANS.items():
        rows = rows.copy()
        rows[len(rows) // 2 :, EARLIEST : LATEST + 1] += 2 * MS * forge
        step = np.searchsorted(rows[:, ENDED], [RESUMED - S] * (scope == "site"))
        for part in np.split(rows, step):
            began, ended, low, high = (part[:, 2:6] - part[0, [2, 2, 4, 4]]).T
            earlier = np.searchsorted(ended, began) - 1
            ceiling = np.minimum.accumulate(high - (1 + RATE) * began)[earlier]
            floor = np.maximum.accumulate(low - (1 - RATE) * ended)[earlier]
            wrong = (low - (1 + RATE) * ended > ceiling) | (high - (1 - RATE) * began < floor)
            for row in part[(earlier >= 0) & wrong]:
                yield f"reader {row[WHO]} breaks the rate in {scope} {when(row[BEGAN])}"


def timescales(forge: bool) -> Findings:
    for prefix in PREFIXES.values():
        seen = {e.get(prefix + "timescale") for e in LEDGER if e["host"][1] == "a"} - {None}
        if len(seen) + forge != 1:
            yield f"site a has had the timescales {seen}"


def widths(forge: bool) -> Findings:
    """Inside the cut in its own scopes, and outside it in all, no read is refused or too wide."""
    owed = [(host, scope, POWER_CUT) for host in STEADY for scope in KEPT]
    owed += [(host, scope, END) for host in HOSTS if host not in INSIDE
             for scope in SCOPES if scope != "r1" or host[1] == "b"]
    for host, scope, until in owed:
        for library in ROWS:
            rows = reads(host, scope, CUT - 5 * S, until, library)
            rows[0, LATEST] += 2 * LIMIT * forge
            figures["reads_owed"] += len(rows)
            key = f"widest_ms_{'in' if host in INSIDE else 'out'}side_{scope}"
            figures[key] = max(figures[key], half(rows).max() / MS)
            if len(wrong := rows[(rows[:, ERROR] != 0) | (half(rows) >= LIMIT)]):
                yield (f"{host} in {scope}, {library} library: {len(wrong)} reads from "
                       f"{when(wrong[0, BEGAN])}: {half(wrong).max()} ns, {set(wrong[:, ERROR])}")


def remote_reads(forge: bool) -> Findings:
    """They go on in the cut. A busy machine may delay any one, so each second's best counts."""
    for scope in KEPT:
        rows = reads(REMOTE, scope, CUT, POWER_CUT)
        rows[:99, ERROR] |= forge
        figures["remote_reads_owed"] += len(rows)
        figures["remote_reads_refused"] += np.count_nonzero(rows[:, ERROR])
        good = rows[(rows[:, ERROR] == 0) & (half(rows) < LIMIT), ENDED]
        times = np.concatenate([[CUT], good, [POWER_CUT]])
        for at in times[:-1][np.diff(times) > S]:
            yield f"no narrow remote read in {scope} for a second {when(at)}"


def holdover(forge: bool) -> Findings:
    """Cluster time in the cut, an old agent's spans, and a host's whose agent is dead: each is
    refused only once it is 250 ms wide, and is back within 3 s of the heal."""
    widening = [(host, "cluster") for host in STEADY]
    for host, scope in widening + [(WORLD["old_agent"], scope) for scope in KEPT]:
        rows = reads(host, scope, CUT, HEAL)
        rows[len(rows) // 2, ERROR] |= forge
        for first in np.flatnonzero(rows[:, ERROR])[:1]:
            figures[f"refused_after_s_{scope}"] = round((rows[first, BEGAN] - CUT) / S, 1)
            if half(rows)[first - 1] < 249 * MS:
                yield f"{host} refuses {scope} {when(rows[first, BEGAN])}"
        if HEAL - CUT > 750 * S and not rows[-1, ERROR]:
            yield f"{host} still reads {scope} at the end of the cut"
        rows = reads(host, scope, HEAL + 3 * S, POWER_CUT)
        if scope == "cluster" and (rows[:, ERROR].any() or half(rows).max() >= LIMIT):
            yield f"{host} is not back in {scope} 3 s after the heal"
    for lapse in notes("lapse"):
        if reads(lapse["node"], "site", lapse["a"], lapse["b"] + 3 * S)[:, ERROR].any():
            yield f"{lapse['node']} refuses reads when its lease lapses"


def resume(forge: bool) -> Findings:
    """The site reads within 15 s of its return, and narrows by at least 0.05 ms a second."""
    for host in [host for host in STEADY if host[1] == "a"]:
        rows = reads(host, "site", POWER_BACK, END)
        rows[: 800 * forge, ERROR] = 1
        rows = rows[np.flatnonzero(rows[:, ERROR])[-1] + 1 :]
        took = rows[0, ENDED] - POWER_BACK
        figures[f"resume_{host}"] = (f"after {took / S:.1f} s, from {half(rows)[0] / MS:.2f} ms"
                                     f" to {half(rows)[-1] / MS:.2f} in"
                                     f" {(rows[-1, ENDED] - rows[0, ENDED]) / S:.0f} s")
        if took > 15 * S:
            yield f"{host} reads its site's time only {took / S:.1f} s after the power is back"
        allowed = half(rows)[0] + MS - 50e-6 * (rows[:, BEGAN] - rows[0, BEGAN])
        for row in rows[half(rows) > np.maximum(allowed, LIMIT)][:1]:
            yield f"{host} narrows too slowly {when(row[BEGAN])}"
        rows = reads(host, "cluster", POWER_BACK + 3 * S, END)
        if rows[:, ERROR].any() or half(rows).max() >= LIMIT:
            yield f"{host} is not back in the cluster's scope 3 s after the power is"


def is_owed(call: Entry) -> bool:
    return bool(call["b"] < POWER_CUT or call["a"] > RESUMED + 3 * S)


def chains(forge: bool) -> Findings:
    """Stamps rise along a chain of tokens, and from each commit wait to the next chain."""
    past = 0
    for chain in calls("chain"):
        if chain["error"]:
            if is_owed(chain):
                yield f"a chain fails with {chain['error']} {when(chain['a'])}"
            continue
        figures["chains"] += 1
        first, second, third = chain["stamps"]
        if not past < first < second - forge < third:
            yield f"stamps don't rise {when(chain['a'])}"
        past = third


def conversions(forge: bool) -> Findings:
    """A token's instant lies between its call and the end of its wait. So its bounds in another
    scope reach above every span from before, and below every span from after."""
    for scope, rows in SPANS.items():
        made = [call for call in calls("convert") if call["scope"] == scope]
        figures["conversions_refused"] += sum(bool(call["error"]) for call in made)
        made = [call for call in made if not call["error"]]
        figures["conversions"] += len(made)
        later = rows[np.argsort(rows[:, BEGAN])]
        floors = np.maximum.accumulate(rows[:, EARLIEST])
        ceilings = np.minimum.accumulate(later[::-1, LATEST])[::-1]
        before = np.searchsorted(rows[:, ENDED], [call["taken"] for call in made]) - 1
        after = np.searchsorted(later[:, BEGAN], [call["past"] for call in made])
        for call, floor, ceiling in zip(made, floors[before], ceilings[after]):
            if call["bounds"][1] - 20 * MS * forge < floor or call["bounds"][0] > ceiling:
                yield f"a conversion to {scope} misses its instant {when(call['a'])}"
            if call["past"] < POWER_CUT < RESUMED < call["a"] and "site" in (scope, WORLD["scope"]):
                yield f"a stamp is converted across the resume {when(call['a'])}"


def status(forge: bool) -> Findings:
    """From 3 s after each fault, it lists the scopes inside the cut as steered, in one era. It
    counts the wait for the resume down."""
    faults, eras = [CUT] + [fault["a"] for fault in notes("fault")], set()
    for call in calls("status"):
        scopes = {scope["name"]: scope for scope in call["scopes"] or []}
        if CUT < call["a"] < HEAL and not any(-2 * S < call["a"] - at < 3 * S for at in faults):
            figures["statuses_in_the_cut"] += 1
            for name in ["a", "r1"][: len(KEPT)]:
                if forge or not scopes.get(name, {}).get("steered"):
                    yield f"{name} is not listed as steered {when(call['a'])}"
        eras |= {scope["era"] for scope in scopes.values() if scope["era"]}
    if len(eras) != 1:
        yield f"the scopes have had the eras {eras}"
    if not any(wait["left_ns"] for call in calls("status") if POWER_BACK < call["a"] < RESUMED
               for wait in call["waits"] or []):
        yield "the wait for the resume is not counted down"


def database(forge: bool) -> Findings:
    """No commit is lost or refused, stamps follow real order on both servers, and a snapshot has
    every commit that had returned, and never changes."""
    stamps = json.loads((FOLDER / "stamps.json").read_text())
    for call in calls("commit") + calls("snapshot"):
        if call["error"] and is_owed(call):
            yield f"a {call['what']} fails {when(call['a'])}: {call['said']}"
    done = sorted((call for call in calls("commit") if not call["error"]), key=lambda c: c["b"])
    began, ended, stamp = np.array(
        [[c["a"], c["b"], stamps[c["db"]].get(str(c["number"])) or 0] for c in done]).T
    stamp[len(stamp) // 2] -= 100 * MS * forge
    highest, earlier = np.maximum.accumulate(stamp), np.searchsorted(ended, began) - 1
    figures["commits"] = len(done)
    figures["commits_in_the_cut"] = np.count_nonzero((began > CUT) & (ended < HEAL))
    for at in began[(earlier >= 0) & (highest[earlier] >= stamp)]:
        yield f"a commit is lost or out of order {when(at)}"
    final = {name: np.sort(list(rows.values())) for name, rows in stamps.items()}
    for call in (call for call in calls("snapshot") if not call["error"]):
        figures["snapshots"] += 1
        if np.searchsorted(final[call["db"]], call["at"], "right") != call["rows"]:
            yield f"the snapshot from {when(call['a'])} has changed"
        if call["a"] > ended[0] and call["at"] < highest[np.searchsorted(ended, call["a"]) - 1]:
            yield f"the snapshot from {when(call['a'])} lacks a commit that had returned"


def ask_order(events: list[Entry], *words: str | Path) -> list[Entry]:
    done = sp.run(["build/bin/spanclock", "order", "-", "--json", *words], capture_output=True,
                  text=True, input="".join(json.dumps(event) + "\n" for event in events))
    assert done.returncode in (0, 1, 3), done.stderr
    return [json.loads(line) for line in done.stdout.splitlines()]


def lists(*names: str) -> list[str | Path]:
    return [word for name in names for word in ("--doubtful", FOLDER / f"{name}.lists")]


def windows(forge: bool) -> Findings:
    """Late in the cut, each host gives its list. The wrong spans contradict the ledger's true
    order, but not once `order` has the lists."""
    for taken in notes("lists"):
        excused = {WORLD["old_agent"]} if taken["name"] == "cut" else set()
        for host in set(taken["failed"]) - excused:
            yield f"{host} gives no list {when(taken['a'])}: {taken['failed'][host]}"
    for name, words in ("cut", lists("cut")), ("end", lists("healed", "end")):
        events = [e for e in lines(f"{name}.ledger") if e["host"] != WORLD["old_agent"]]
        if not ask_order(events)[0]["contradicted"]:
            yield "the jumps left no wrong span, so nothing was tested"
        report = ask_order(events, *words * (not forge))[0]
        kinds = "events", "proved", "unproved", "unrelated", "contradicted", "doubtful", "unlisted"
        figures[f"ledger_{name}"] = {kind: report[kind] for kind in kinds}
        if report["contradicted"] or not report["proved"]:
            yield f"`order` on the ledger {when(events[-1]['b'])}: {figures[f'ledger_{name}']}"


def durations(forge: bool) -> Findings:
    """`order` gives no wrong order, and claims no longer a gap than the real one. Across the
    resume, it claims at most 100 ms by the site's time."""
    draw, sound = random.Random(1), [e for e in LEDGER if not is_wild(e)]
    own = [e for e in sound if e["host"][1] == "a" and "site_timescale" in e]
    site_only = [{k: v for k, v in e.items() if k in ("id", "host") or "site_" in k} for e in own]
    edge = next(n for n, event in enumerate(own) if event["a"] > RESUMED - S)
    across = [(own[draw.randrange(edge - 5000, edge)], own[draw.randrange(edge, edge + 1000)])
              for _ in range(2000)]
    starts = [draw.randrange(len(own) - 999) for _ in range(4000)]
    near = [(own[n], own[n + draw.choice([1, 8, 99, 999])]) for n in starts]
    pairs = across + near + [sorted(draw.sample(own, 2), key=lambda e: e["a"]) for _ in starts]
    with tempfile.NamedTemporaryFile("w") as file:
        print(*(f"{first['id']},{second['id']}" for first, second in pairs), sep="\n", file=file)
        file.flush()
        for events in own, site_only:
            for words in [], lists("healed", "end"):
                answers = ask_order(events, "--pairs", file.name, *words)
                for (first, second), answer in zip(pairs, answers, strict=True):
                    figures[f"pairs_{answer['order']}"] += 1
                    gap = (answer.get("gap_ns") or 0) * (1 + forge)
                    most = (second["b"] - first["a"]) * (1 + RATE)
                    if first["a"] < RESUMED - S < second["a"] and answer.get("scope") == "site":
                        figures["pairs_across_the_resume"] += 1
                        most = min(most, 100 * MS if events is site_only else most)
                    if answer["order"] == "after" or gap > most:
                        yield f"of two events {(second['b'] - first['a'])} ns apart: {answer}"


CHECKS: list[Callable[[bool], Findings]] = [
    recorders, order, rates, timescales, widths, remote_reads, holdover, resume, chains,
    conversions, status, database, windows, durations]
FORGE = os.environ.get("FORGE")
failed = False
for check in CHECKS:
    found = list(check(FORGE == check.__name__))
    print(f"{check.__name__}: {len(found) or 'none'} broken", *found[:4], sep="\n    ")
    if FORGE == "all":
        planted = len(list(check(True))) - len(found)
        print(f"    with a planted error, {planted} more")
    failed |= planted <= 0 if FORGE == "all" else bool(found)
if not FORGE:
    figures["times_the_wire_was_20_ms_late"] = len((FOLDER / "wire.late").read_text().splitlines())
    print(*(f"{key}: {value}" for key, value in figures.items()), sep="\n")
sys.exit(failed)
