"""Stamps of two sites' scopes are unrelated, "which is never accepted" (G3, G7), and `site_` fields
come all three or none (G10).
Trigger: `order --stamp-field` on ids from site handles, whose records name their timescale as
`site_timescale`, alone or with the site's span as the recipe "Stamping a log" writes it. The
control calls the same field `timescale`."""

import ctypes
import json
import sys

from local import LIB, cli, cluster, verdict

control = sys.argv[1:] == ["control"]
with cluster("--servers", 6, "--hosts", 2, "--sites", 2) as (folder, nodes):
    events = []
    for seq, host in enumerate(nodes["hosts"]):
        if cli("wait", "--ready", "--scope", "site", "--page", host["page"]).returncode:
            sys.exit(2)
        clock, id, span = ctypes.c_void_p(), (ctypes.c_int64 * 2)(), (ctypes.c_int64 * 2)()
        if LIB.spanclock_open_scope(
            host["page"].encode(), b"site", ctypes.byref(clock)
        ) or LIB.spanclock_next_id_span(clock, id, span):
            sys.exit(2)
        timescale = json.loads(
            cli("now", "--json", "--scope", "site", "--page", host["page"]).stdout
        )["timescale"]
        events.append((seq, id[0], span[0], span[1], timescale))
    if events[0][4] == events[1][4]:
        sys.exit(2)
    findings = []
    for name, with_span in (("site_timescale alone", False), ("all three site_ fields", True)):
        prefix = "" if control else "site_"
        lines = [
            {
                "seq": seq,
                "stamp": stamp,
                prefix + "timescale": timescale,
                **(
                    {prefix + "earliest_ns": earliest, prefix + "latest_ns": latest}
                    if with_span
                    else {}
                ),
            }
            for seq, stamp, earliest, latest, timescale in events
        ]
        (folder / "ledger.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))
        run = cli("order", folder / "ledger.jsonl", "--stamp-field", "stamp")
        print(f"{name}:\n{run.stdout}{run.stderr}")
        if run.returncode not in (2, 3):
            findings.append(f"{name}: exit {run.returncode}")
verdict(
    findings,
    (
        "stamps of two sites were compared; " + "; ".join(findings)
        if findings
        else "unrelated, or refused"
    ),
)
