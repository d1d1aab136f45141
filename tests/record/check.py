"""check.py [-v] FOLDER...: judges records of load.py against the promises. Exit 1 if one is broken.
FORGE=order|width|refusal|epoch|stale|member|setting|steerer|era|unsaved|lag|retired|utc|no_utc
or window|late|false_window|evicted|floor|resume, or on a record with a resume
early_step|second_step|long_step|other_step, changes the record in memory first, to show that the
check can fail."""
import bisect
import collections
import itertools
import json
import os
import sys
from pathlib import Path
from typing import Any

import numpy as np

SCOPE = ["cluster", "site", "r1", "r2"]
S = 10**9
V = "-v" in sys.argv
FORGE = os.environ.get("FORGE")
total = collections.Counter()
kinds = collections.Counter()


def judge(d):
    rows = np.fromfile(d / "rows", np.int64)
    rows = rows[: len(rows) // 8 * 8].reshape(-1, 8)
    log = [json.loads(line) for line in open(d / "log.jsonl")]
    ev = sorted(
        (json.loads(line) for p in d.glob("*.events") for line in open(p) if line.endswith("}\n")),
        key=lambda e: e["raw_ns"],
    )
    on = json.loads((d / "online.json").read_text())
    c = collections.Counter(
        {k: on[k] for k in ("reads", "cluster", "site", "region", "remote", "waits", "refused")}
    )
    said = []

    def of(w):
        return [e for e in log if e["what"] == w]

    plan, world = of("plan")[0], of("world")[0]
    hosts, site, t0, episodes = plan["hosts"], world["site"], plan["a"], of("episode")
    sites = list(plan["shape"])
    stalls = [(r[2], r[3]) for r in rows[rows[:, 0] < 0]] + [
        (int(line.split()[0]) - int(line.split()[1]), int(line.split()[0]))
        for line in open(d / "wire.late")
        if int(line.split()[1]) > 1e8
    ]
    late = [int(line.split()[0]) for line in open(d / "wire.late")]
    rows = rows[rows[:, 0] >= 0]
    rows = rows[np.argsort(rows[:, 2], kind="stable")]
    steady, st = of("steady"), sorted(of("status"), key=lambda e: e["b"])
    utc = np.loadtxt(d / "utc", np.int64) if world.get("references") else np.zeros((0, 4), np.int64)
    if FORGE:
        i = np.flatnonzero(
            (rows[:, 0] == 0) & (rows[:, 1] == 0) & (rows[:, 2] > steady[0]["b"] - S // 2)
        )[0]
        el = [e for e in ev if e["kind"] == "elected"]
        if FORGE == "order":
            rows[i, 4:6] -= 30 * 10**6
        if FORGE == "width":
            rows[i, 5] += 11 * 10**6
        if FORGE == "refusal":
            rows[i, 6] = 2
        if FORGE == "epoch":
            ev.append({**el[0], "server": "other"})
        if FORGE == "stale":
            ev += [
                {**el[0], "kind": k, "sequence": 10**9}
                for k in ("frame_proposed", "frame_committed")
            ]
        if FORGE == "member":
            log.append(
                {"what": "member", "a": t0, "b": t0 + 1, "rc": 0, "node": "lost", "verb": "add"}
            )
        if FORGE == "setting":
            log.append({"what": "set", "a": t0, "b": t0 + 1, "rc": 0, "value": 10**6})
        if FORGE == "steerer":
            st.append({**st[-1], "steerer": "other"})
        if FORGE == "era":
            st += [{**st[-1], "era": st[-1]["era"] + n} for n in range(1, 99)]
        if FORGE == "unsaved":
            log.append({"what": "unsaving", "a": t0, "b": t0 + 9, "nodes": list(site)})
            log.append({"what": "set", "a": t0 + 1, "b": t0 + 2, "rc": 0, "value": None})
        if FORGE == "lag":
            lagging = {"node": hosts[0], "since": t0}
            log.append({"what": "rotate", "a": t0, "b": t0, "rc": 0, "lagging": lagging})
        if FORGE == "retired":
            log.append({"what": "retired_key", "a": t0, "b": t0, "rc": 0})
        if FORGE in ("utc", "no_utc"):
            utc[:, 3 if FORGE == "utc" else 2] = 1
        for e in of("wild"):
            if FORGE == "window":
                e["windows"] = {k: [v[0], 1, 2] for k, v in e["windows"].items()}
            if FORGE == "late":
                e["calm"] = e["jumped"] - 3 * S
        if FORGE == "false_window":
            steady[-1]["doubts"] = dict.fromkeys(hosts, 99)
        if FORGE == "evicted":
            [e["members"].pop() for e in of("recovered")]
        if FORGE == "resume":
            at = episodes[-1]["b"] + 16 * S
            log.append({"what": "countdown", "a": at, "b": at, "scopes": ["a"]})
        if FORGE == "floor":
            [e.update(us=1) for e in of("floor")]

    def episode(t):
        return ([e for e in episodes if e["a"] <= t] or [{"a": t0, "b": t0, "names": []}])[-1]

    def story(t):
        e = episode(t)
        return [
            f"{(x['a'] - e['a']) / S:.2f} "
            + " ".join(
                str(v)
                for k, v in x.items()
                if k not in ("a", "b", "said", "what") or k == "what" and v != "fault"
            )
            for x in log
            if e["a"] <= x["a"] <= max(t, e["b"])
            and (x["what"] in ("fault", "start") or "argv" in x)
        ] + [f"{(e.get('healed', t0) - e['a']) / S:.2f} healed"]

    def bad(k, t, *x):
        c["BAD " + k] += 1
        if c["BAD " + k] <= 3:
            said.append(
                f"   {k} at {(t - t0) / S:.1f} s: {x}"[:600]
                + "\n        "
                + "; ".join(story(t))[:900]
            )

    def scope_name(host: str, scope: str) -> str:
        return site[host] if scope == "site" else scope

    def counted_down(host: str, scope: str, since: int, until: int) -> bool:
        """Whether `status` counted down a wait of this scope then, or in the 3 s before."""
        return any(
            scope_name(host, scope) in x["scopes"] and since - 3 * S < x["b"] and x["a"] < until
            for x in of("countdown")
        )

    # A scope resumes just after its last countdown of an episode.
    resumes = {(name, episode(x["a"])["a"]): x for x in of("countdown") for name in x["scopes"]}
    stepped = set()

    def is_step_of_resume(host: str, flag: dict[str, Any]) -> bool:
        """A resume explains one broken rate, in its own scope, within 3 s. The time may step by two
        healthy half-widths, and by the drift since the faults began."""
        key = scope_name(host, flag["scope"]), episode(flag["t"])["a"]
        if key not in resumes or key in stepped:
            return False
        if not resumes[key]["a"] < flag["t"] < resumes[key]["b"] + 3 * S:
            return False
        stepped.add(key)
        return flag["by"] < 10e6 + 350e-6 * (flag["t"] - key[1])

    def forge_beside_resume(name: str, last: dict[str, Any]) -> None:
        """Plants an error that this resume must not excuse."""
        scope = "site" if name in sites else name
        inside = [name] if name in sites else steady[0]["regions"].get(name, [])
        own = [i for i, h in enumerate(hosts) if site[h] in inside]
        others = [i for i, h in enumerate(hosts) if site[h] not in {n for n, _ in resumes}]
        for who in (others if FORGE == "other_step" else own)[:1]:
            step = {"kind": "too_fast", "who": who, "scope": scope, "t": last["b"] + S, "by": 1000}
            forged = {
                "early_step": [{**step, "t": last["a"] - 2 * S}],
                "second_step": [step, step],
                "long_step": [{**step, "by": S}],
                "other_step": [{**step, "scope": "site"}],
            }
            flags.extend(forged.get(FORGE, []))

    flags = [json.loads(line) for line in open(d / "bad.jsonl")]
    for (name, _), last in resumes.items() if FORGE else ():
        forge_beside_resume(name, last)

    def falls_back(host, e):
        """On its base span: after 8 s of widening, or as its agent is stopped. That span was
        healthy, and after a lapse has widened for as long as the faults have lasted."""
        stopped = any(
            x["do"] == "term" and host in x["nodes"] and 0 < e["t"] - x["a"] < S // 2
            for x in of("fault")
        )
        lapsed = e["other"] > 350e-6 * 8 * S
        limit = 5e6 + 350e-6 * (e["t"] - episode(e["t"])["a"]) * lapsed
        return e["scope"] != "cluster" and (lapsed or stopped) and e["other"] + e["by"] < limit

    # C37: a scope waits for its leases only if it may have lost something, and for 15 s at most.
    for ep in episodes:
        waits = [x for x in of("countdown") if episode(x["a"]) is ep]
        c["episodes_with_a_resume"] += bool(waits)
        if waits and waits[-1]["a"] > ep["b"] + 15 * S:
            bad("C37_long_wait", waits[-1]["a"], waits[-1]["scopes"])
        during = [x for x in log if ep["a"] <= x["a"] <= ep["b"]]
        if any(x["what"] in ("member", "regions", "unmask", "unsaving") for x in during):
            continue
        hit = {x["node"] for x in during if x["what"] in ("kill", "jump")}
        before = [e for e in steady if e["a"] < ep["a"]][-1]
        for name in {name for x in waits for name in x["scopes"]}:
            own = {n for n in before["members"] if site[n] in before["regions"].get(name, [name])}
            if 3 * len(own & hit) <= len(own):  # a quorum has kept running
                bad("C37_needless_wait", waits[0]["a"], name, sorted(hit))
    # Order, commit waits, ids, rates, growth and the refusal limit: the recorder judged every read.
    # Order again here, on its sample.
    own = collections.defaultdict(list)
    [own[e["node"]].append(e["a"]) for e in of("jump") + of("reboot")]
    for e in flags:
        who = hosts[e["who"]] if e["who"] < 200 else "remote"
        if e["kind"] == "growth" and falls_back(who, e):
            c["fallbacks_on_base_spans"] += 1
        elif e["kind"] in ("too_slow", "too_fast") and is_step_of_resume(who, e):
            c["steps_at_a_resume"] += 1
        elif not (
            e["kind"] == "growth"
            and any(min(e["t"] - 3 * S, episode(e["t"])["a"]) < t < e["t"] for t in own[who])
        ):
            bad(e["kind"], e["t"], who, e["scope"], e["by"] / 1e6)
    good = rows[rows[:, 6] == 0]
    for k, scale in {(k, s) for k, s in np.unique(good[:, [1, 7]], axis=0)}:
        g = good[(good[:, 1] == k) & (good[:, 7] == scale)]
        g = g[np.argsort(g[:, 3])]
        top = np.maximum.accumulate(g[:, 4])
        n = np.searchsorted(g[:, 3], g[:, 2])
        c["sampled"] += len(g)
        for r in g[(n > 0) & (top[n - 1] > g[:, 5])][:3]:
            bad("order_offline", r[2], r[0], SCOPE[k])
    # B3's converse, and O9: a host whose own clocks were left alone refuses no read, whatever
    # befalls its agent and the servers.
    for i, h in enumerate(hosts):
        for k, name in enumerate(SCOPE):
            r = rows[(rows[:, 0] == i) & (rows[:, 1] == k)]
            for j in np.flatnonzero((r[:-1, 6] == 0) & (r[1:, 6] != 0)) + 1:
                t = r[j, 2]
                ep = episode(t)
                c["refusals_begun"] += 1
                changed = any(
                    e["a"] < t < e["b"] + 15 * S
                    for e in of("regions") + of("member") + of("unmask")
                )
                if not any(ep["a"] <= x <= r[j, 3] for x in own[h]) and not (k and changed):
                    bad("B3_needless_refusal", t, h, name, f"error {r[j, 6]}")
    # B5 and C31: a change that was refused has not taken effect.
    for o in of("set"):
        tries = [x for x in of("set") if x["value"] == o["value"]]
        if all(x["rc"] in (1, 2) for x in tries) and any(
            e["places"].get("p") == o["value"] for e in st
        ):
            bad("O2_refused_change_made", o["a"], o)
    # C31: nothing is acknowledged while half of the disks fail.
    for e in of("unsaving"):
        sets = [x["members"] for x in st if x["b"] > e["a"] - S and x["a"] < e["b"] + S]
        if sets and all(2 * len(set(ms) & set(e["nodes"])) >= len(ms) for ms in sets):
            c["spells_with_no_saving_majority"] += 1
            for o in of("set"):
                first = min(x["a"] for x in of("set") if x["value"] == o["value"])
                if o["rc"] == 0 and e["a"] < first and o["b"] < e["b"]:
                    bad("C31_acknowledged_unsaved", o["a"], o)
    # S9: no step passes a node that has missed the last, and a retired key gets no answer.
    for e in of("rotate"):
        lag = e["lagging"]
        if not lag or any(
            x["node"] == lag["node"] and episode(e["a"])["a"] <= x["a"] <= e["b"]
            for x in of("start") + of("kill") + of("member")
        ):
            continue
        reloaded = any(
            x["do"] in ("move", "swap", "lose") and episode(e["a"])["a"] <= x["a"] <= e["b"]
            for x in of("fault")
        )
        if lag["node"] in hosts and not reloaded or lag.get("member"):
            c["steps_beside_a_laggard"] += 1
            e["rc"] or bad("S9_step_passes_laggard", e["a"], e)
    for e in of("retired_key"):
        c["retired_keys_tried"] += 1
        e["rc"] == 3 or bad("S9_retired_key_works", e["a"], e)
    # L12 and C28: the wrong spans of a host whose clocks all jumped touch its window, and end.
    for e in of("wild"):
        c["wild_hosts"] += 1
        # A reboot leaves no span for a sync to contradict.
        lost = any(x["node"] == e["host"] and e["a"] < x["a"] < e["b"] for x in of("reboot"))
        for scope, wrong in e["wrong"].items():
            count, first, last = e["windows"][scope]
            c["wrong_reads_of_wild_hosts"] += len(wrong)
            missed = [r for r in wrong if count <= e["count"] or r[2] < first or r[1] > last]
            if missed and not lost:
                bad("L12_no_window", e["a"], e["host"], scope, len(missed), missed[0], first, last)
            if wrong[-1][0] > e["calm"] + 2 * S:
                bad("C28_still_wrong", e["a"], e["host"], scope)
    # A host has no window unless its own clocks jumped, or a server's.
    for before, e in itertools.pairwise(x for x in steady if "doubts" in x):
        faulty = {x["node"] for x in of("jump") if before["a"] < x["a"] < e["b"]}
        faulty |= {x["node"] for x in of("rate") if abs(x["ppm"]) > 100}
        for h, count in e["doubts"].items():
            if count > before["doubts"][h] and h not in faulty and faulty <= set(hosts):
                bad("L12_false_window", e["a"], h)
    # `recover` removes those that the operator named, and no others.
    for e in of("recovered"):
        c["recoveries_beside_a_cut"] += 1
        if set(e["survivors"]) - set(e["members"]):
            bad("O11_survivor_removed", e["a"], e)
    for e in steady:
        set_to = {tuple(x["pair"]): x["us"] for x in of("floor") if not x["rc"] and x["b"] < e["a"]}
        for pair, us in set_to.items() if e.get("steerer") else ():
            c["floors_compared"] += 1
            shown = [x["floor_ns"] for x in e["floors"] if set(x["between"]) == set(pair)]
            sum(shown) == us * 1000 or bad("O8_floor_lost", e["a"], pair, us, shown)
    c["unsynced_saves_lost"], c["leap_seconds"] = len(of("unsynced_lost")), len(of("leap"))
    c["max_times_capacity"] = max([e["times_capacity"] for e in of("overload")], default=0)
    # U1 and U4: with at most one wrong source of three, no read misses UTC.
    c["utc_reads"] = np.count_nonzero(utc[:, 2] == 0)
    for r in utc[utc[:, 3] > 0][:3]:
        bad("U1_misses_utc", r[1], hosts[r[0]], r[3] / 1e6)
    # Width and liveness: from 3 s after anything last changed, every read that is owed succeeds and
    # is under 5 ms, plus exception 2.
    excess, offsets = (0, t0), {}
    widest = 0
    elected = [e for e in ev if e["kind"] == "elected"]
    for e in steady:
        ms, up, cut, ep = e["members"], set(e["up"]), {tuple(p) for p in e["cut"]}, episode(e["a"])
        # A wild host opens no exception. The load marks it only to keep other faults away.
        faults = [x for x in of("fault") if ep["a"] <= x["a"] <= e["a"]]
        for x in faults:
            if x["do"] == "wild":
                e["rebooted"] = [n for n in e["rebooted"] if n not in x["nodes"]]
                e["tags"] = [t for t in e["tags"] if t != "regions"]
        flooded = {n for x in faults if x["do"] == "overload" for n in x["nodes"]}

        def linked(a, b):
            return (a, b) not in cut and (b, a) not in cut

        def need(x):
            return 1 if x in e["unmasked"] else 2

        run = [n for n in ms if n in up]
        hold = e["kind"] == "hold"
        if hold:  # the largest set of running members that all hear each other and no other
            if "weather" in e["tags"] or "liar" in e["tags"]:
                continue
            run = [n for n in run if n not in e["rebooted"] + e.get("unsaving", [])]
            parts = [
                p
                for k in range(len(run), len(ms) // 2, -1)
                for p in itertools.combinations(run, k)
                if all(linked(a, b) for a, b in itertools.combinations(p, 2))
            ]
            if not parts:
                c["holds_without_majority"] += 1
                continue
            run = [n for n in parts[0] if all(n in p for p in parts if len(p) == len(parts[0]))]
        left = max(excess[0] - 0.05 * (e["a"] + 3 * S - excess[1]) / S, 0)
        new = (
            bool(e["rebooted"] or {"regions", "members", "step"} & set(e["tags"]))
            and 0.35 * (e["a"] - ep["a"]) / S + world["rtt_ms"]
        )
        left += new
        if not hold:
            excess = (left, e["a"] + 3 * S)
        # A resume adds the cluster's half-width and an offset, of its whole width at its widest.
        widest = max([widest, *((v[1] or 0) / 1e6 for v in e.get("states", {}).values())])
        for x in of("countdown"):
            if ep["a"] < x["a"] < e["b"]:
                offsets.update(dict.fromkeys(x["scopes"], (3 * widest + left, e["b"])))
        resumed = {n: ms - 0.05 * (e["a"] + 3 * S - at) / S for n, (ms, at) in offsets.items()}
        still_wide = any(ms >= 5 for ms in resumed.values())
        if any(a < e["b"] and b > e["a"] for a, b in stalls):
            c["windows_skipped_for_stalls"] += 1
            continue
        win = rows[
            np.searchsorted(rows[:, 2], e["a"] + 3 * S) : np.searchsorted(rows[:, 2], e["b"])
        ]
        c[e["kind"] + "_windows"] += 1
        worst = {}
        for i, h in [*enumerate(hosts), *((200 + i, "r" + x) for i, x in enumerate(sites))]:
            x = site[h]

            def serves(y):
                return sum(site[n] == y and linked(h, n) for n in run) >= need(y)

            # remote reads resolve their seeds once
            if i >= 200 and any(m.get("do") == "move" and m["a"] < e["b"] for m in log):
                continue
            # the test's own wire was starved
            if i >= 200 and any(e["a"] + 2 * S < t < e["b"] + S for t in late):
                continue
            if h in e.get("wild", []):  # it is left out of the record
                continue
            # a flood takes most of a remote read's requests to the servers that it hits
            spared = sum(site[n] == x and linked(h, n) and n not in flooded for n in run)
            if i >= 200 and hold and flooded and spared < need(x):
                continue
            if i < 200 and h not in up or not any(map(serves, sites)):
                continue
            for k, name in enumerate(SCOPE):
                if (
                    k
                    and not (serves(x) and (k == 1 or x in e["regions"].get(name, [])))
                    or i >= 200
                    and k == 3
                ):
                    continue
                if counted_down(h, name, e["a"] + 3 * S, e["b"]):
                    continue
                r = win[(win[:, 0] == i) & (win[:, 1] == k) & (win[:, 3] < e["b"])]
                c["bound_reads"] += len(r)
                if i < 200 and not len(r) and len(win):
                    worst[h, name] = "no scope"
                if not len(r):
                    continue
                if r[:, 6].any():
                    worst[h, name] = f"error {r[:, 6].max()} x{np.count_nonzero(r[:, 6])}/{len(r)}"
                    continue
                half = (r[:, 5] - r[:, 4]) / 2e6
                half = half.max() if i < 200 else half.min()
                far = world["rtt_ms"] * (not serves(x)) / 2
                limit = 5 + far + left + (bool(left) and k and world["rtt_ms"] / 2 + 1)
                limit = max(limit, resumed.get(scope_name(h, name), 0))
                if half >= limit:
                    worst[h, name] = f"{half:.2f} ms, limit {limit:.2f}"
                elif half >= 5:
                    c["over_5_ms_but_excused"] += 1
        r = utc[(utc[:, 1] > e["a"] + 3 * S) & (utc[:, 1] < e["b"]) & (utc[:, 2] != 0)]
        for x in of("leap"):  # U8: a few seconds around it, and 16 polls of a second
            r = r[(r[:, 1] < x["a"] - 5 * S) | (r[:, 1] > x["a"] + 21 * S)]
        disputed = any(x.get("by") and x["a"] < e["b"] for x in of("source"))
        if len(r) and not (hold or worst or e["rebooted"] or disputed):
            if set(world["references"]) <= set(ms):
                bad("U2_utc_refused", e["a"], hosts[r[0, 0]], f"error {r[0, 2]}")
        if worst:
            bad("C7_" + e["kind"], e["a"], worst)
        if (
            late_ones := [x["server"] for x in elected if e["a"] + 3 * S < x["raw_ns"] < e["b"]]
        ) and not any(e["a"] + 2 * S < t < e["b"] for t in late):
            bad("B7_takeover_with_nothing_new", e["a"], e["kind"], late_ones)
        if "states" in e:
            waits = [x for x in e["waits"] or [] if not x["why"].endswith("may have leased")]
            if not e["steerer"] or waits:
                bad("C37_not_back", e["a"], e["steerer"], e["waits"])
            elif odd := {
                n: v for n, v in e["states"].items() if v[0] not in ("steering", "following")
            }:
                bad("C32_member_not_back", e["a"], odd)
            elif e["check"] and not (worst or left or e["waits"] or still_wide):
                bad("O7_check_fails", e["a"], e["check_said"][-400:])
    for e in of("narrow"):
        c["max_s_to_narrow"] = max(c["max_s_to_narrow"], round(3.5 + (e["b"] - e["a"]) / S, 1))
    for e in episodes:  # one fault on one server, beside a running majority
        f = [x for x in of("fault") if e["a"] <= x["a"] <= e["b"]]
        before = [x for x in st if x["b"] < e["a"]][-1]
        won = [x["raw_ns"] for x in elected if e["a"] < x["raw_ns"] < e["b"] + 3 * S]
        if (
            len(e["names"]) != 1
            or len(f) != 1
            or len(f[0].get("nodes", [])) != 1
            or len(before["members"]) < 3
            or any(e["a"] < t < e["b"] + 3 * S for t in late)
        ):
            continue
        if f[0]["nodes"] != [before["steerer"]] and f[0].get("others", "all") == "all":
            c["faults_beside_the_steerer"] += 1
            won and bad("C30_unseated", e["a"], f[0])
        elif f[0]["do"] in ("kill", "off") and won:
            c["crashes_timed"] += 1
            c["max_takeover_ms"] = max(c["max_takeover_ms"], (won[0] - f[0]["a"]) // 10**6)
    # Epochs.
    seen, newest, then = set(), 0, {}
    for e in ev:
        key = e["epoch"], e["sequence"], e["server"]
        if e["kind"] == "elected":
            c["elections"] += 1
            e["epoch"] in seen and bad("B5_epoch_reused", e["raw_ns"], e)
            seen.add(e["epoch"])
        if e["kind"] == "frame_proposed":
            then[key] = newest
            c["stale_proposals"] += newest > e["epoch"]
        if e["kind"] == "frame_committed":
            c["frames"] += 1
            then.get(key, 0) > e["epoch"] and bad("B4_stale_frame", e["raw_ns"], e)
            newest = max(newest, e["epoch"])
        if (
            e["kind"] == "alarm"
            and not of("jump")
            and not any(abs(x["ppm"]) > 100 for x in of("rate"))
        ):
            bad("false_alarm", e["raw_ns"], e["server"], e["text"])
    # What `status` showed, against the commands that had been acknowledged.
    ends, who = [e["b"] for e in st], {}
    hi = {
        k: list(itertools.accumulate((e[k] or 0 for e in st), max))
        for k in ("epoch", "version", "era")
    }
    for e in st:
        c["statuses"] += 1
        n = bisect.bisect_left(ends, e["a"])
        if who.setdefault(e["epoch"], e["steerer"]) != e["steerer"]:
            bad("B4_two_steerers", e["a"], e)
        for k in hi:
            if n and e[k] and hi[k][n - 1] > e[k]:
                bad("C31_" + k + "_went_back", e["a"], e)
        begun = [o for o in of("set") if o["a"] < e["b"]]
        last = max(begun, key=lambda o: o["a"], default=None)
        if (
            last
            and last["rc"] == 0
            and last["b"] < e["a"]
            and e["places"].get("p") != last["value"]
        ):
            bad("O8_setting_lost", e["a"], last, e)
    c["new_eras"] = len({e["era"] for e in st if e["era"]}) - 1
    if c["new_eras"] > sum(e["do"] == "era" for e in of("fault")):
        bad("C37_needless_era", t0)
    for node in {e["node"] for e in of("member")}:
        ops = sorted((e for e in of("member") if e["node"] == node), key=lambda e: e["a"])
        starts = [e["a"] for e in ops]
        for e in st:
            if (
                (n := bisect.bisect_left(starts, e["b"]))
                and (o := ops[n - 1])["rc"] == 0
                and o["b"] < e["a"]
                and (node in e["members"]) != (o["verb"] == "add")
            ):
                bad("B5_member_lost", e["a"], o, e)
    for e in log:
        if "argv" in e:
            c[f"{e['what']}_rc{e['rc']}"] += 1
            if e["rc"] == 3 and e["a"] > episode(e["a"]).get("healed", 1e30) + 3 * S:
                bad("O8_command_hangs", e["a"], e["argv"], e["said"])
            if e["rc"] not in (0, 1, 2, 3):
                bad("command_crashed", e["a"], e)
            if e["rc"] in (1, 2) and V:
                said.append(f"   refused {e['argv']} {e['said']}")
    for e in of("CRASH"):
        bad("CRASH", e["a"], e)
    for e in of("gave_up"):
        c["runs_ended_wide"] += 1
        said.append(
            f"   note: still over 4.2 ms after 18 s: {e['wide']}"[:300]
            + "\n        "
            + "; ".join(story(e["a"]))[:900]
        )
    # C38: with no fault in force, the servers' excess falls. That of a host, or of a site's lone
    # server, may still be rising to meet theirs.
    for e in of("gave_up"):
        if up := {
            k: (e["before"][k], v)
            for k, v in e.get("after", {}).items()
            if v > e["before"].get(k, v) + 0.5
            and (
                sum(site[n] == site[k] for n in e["after"]) > 1 or site[k] in steady[-1]["unmasked"]
            )
        }:
            bad("C38_excess_grows", e["a"], up)
    c["episodes"] = len(episodes)
    kinds.update(n for e in episodes for n in e["names"])
    (
        print(
            d.name,
            "".join(map(str, plan["shape"].values())),
            hosts,
            (
                f"rtt {world['rtt_ms']} floors {world.get('floors')} episodes {c['episodes']} stall"
                f" {on['max_stall_ms']} ms"
            ),
            {k: v for k, v in c.items() if k.startswith("BAD")} or "ok",
        )
        if said or V
        else 0
    )
    for line in said:
        print(line)
    return c


for d in [Path(a) for a in sys.argv[1:] if a != "-v"]:
    try:
        c = judge(d)
    except (FileNotFoundError, IndexError, json.JSONDecodeError) as e:
        print(d.name, "has no whole record:", e)
        total["no_record"] += 1
        continue
    total["runs"] += 1
    for k, v in c.items():
        total[k] = max(total[k], v) if k.startswith("max") else total[k] + v
print(dict(kinds))
print(dict(sorted(total.items())))
broken = {k: v for k, v in total.items() if k.startswith("BAD")}
print(total["reads"], "reads,", total["episodes"], "episodes, violations:", broken)
sys.exit(bool(broken) or not total["reads"])
