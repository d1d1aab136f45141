"""A claim is "contradicted" if the spans show the opposite order (docs/ledgers.md; G1, G3, L48).
Trigger: a site's servers and hosts reboot, which leaves its own scope wider than the cluster's, and
its hosts log as in the recipe "Stamping a log". `order` then looks at the site's spans alone. The
control leaves the reboot out."""

import ctypes
import json
import sys
import time

from world import LIB, World, raw, until, verdict

control = sys.argv[1:] == ["control"]


def read_all(world, host):
    out = (ctypes.c_int64 * 18)()
    if LIB.spanclock_read_all(world.handles[host], out) or not out[17]:
        return None
    record = {}
    for prefix, at in (("", 0), ("site_", 12)):
        text = ctypes.create_string_buffer(64)
        LIB.spanclock_timescale_to_text(ctypes.byref(out, 8 * (at + 2)), text)
        record |= {
            prefix + "earliest_ns": out[at],
            prefix + "latest_ns": out[at + 1],
            prefix + "timescale": text.value.decode(),
        }
    return record


with World(relayed=True) as w:
    near, far = ["a1", "a2", "a3", "a4"], ["b1", "b2", "b3"]
    w.init({**dict.fromkeys(near, "nj"), **dict.fromkeys(far, "chi")})
    for a in near:
        for b in far + ["h1", "h2"]:
            w.delays[w.number(a), w.number(b)] = w.delays[w.number(b), w.number(a)] = 7
    w.start(*near, *far)
    w.host("h1", "chi"), w.host("h2", "chi")
    w.healthy()
    if not control:
        w.power_off(*far, "h1", "h2")
        time.sleep(3)
        w.start(*far)
        w.host("h1", "chi"), w.host("h2", "chi")
    until(lambda: read_all(w, "h1") and read_all(w, "h2"), 30, "the site reads nothing")
    time.sleep(3)

    def pair():
        """The second is read as soon as the cluster's spans prove that it is the later one."""
        first, end = read_all(w, "h1"), raw() + 10**9
        while first and raw() < end:
            if (second := read_all(w, "h2")) and second["earliest_ns"] > first[
                "latest_ns"
            ] + 500_000:
                return first, second

    results = []
    for _ in range(10):
        first, second = until(pair, 5, "no pair of reads")
        records = [{"seq": 2, **first}, {"seq": 1, **second}]  # the ledger claims the wrong order
        codes = []
        for keep_site in (True, False):
            (w.dir / "ledger.jsonl").write_text(
                "".join(
                    json.dumps(
                        {k: v for k, v in r.items() if keep_site or not k.startswith("site_")}
                    )
                    + "\n"
                    for r in records
                )
            )
            codes.append(w.cli("order", w.dir / "ledger.jsonl", "--allow-unproved").returncode)
        results.append(codes)
    if any(without != 1 for _, without in results):
        sys.exit(2)
    hidden = sum(whole == 0 for whole, _ in results)

    def half(p):
        return (first[p + "latest_ns"] - first[p + "earliest_ns"]) / 2e6


verdict(
    hidden,
    (
        f"{hidden} of 10 ledgers that the cluster's spans contradict exit 0 with --allow-unproved,"
        f" and 1 once the site_ fields are deleted; half-widths: cluster {half(''):.1f} ms, site"
        f" {half('site_'):.1f} ms"
    ),
)
