#!/usr/bin/env python3
"""Tables of a simulated run's phases, from `spanclock-lab sim FILE --gauges GAUGES --json REPORT`.

A phase lasts from one fault's start to the next. A host counts once for each scope in which a
limit binds it, and is out while it refuses or is too wide there.
"""

import argparse
import json
from collections import defaultdict
from pathlib import Path
from typing import Any, Iterable, NamedTuple

Line = dict[str, Any]
Sample = list[Line]  # of all sites at one time

PARTS = ("geography_ms", "frame_age_ms", "server_hop_ms", "hop_ms", "age_ms", "poll_ms", "away")


class Phase(NamedTuple):
    name: str
    began: float
    samples: list[Sample]


def table(head: Iterable[str], rows: Iterable[Iterable[str]]) -> None:
    head = list(head)
    for row in (head, ["---"] * len(head), *rows):
        print("|", " | ".join(row), "|")
    print()


def phases_of(lines: list[Line], report: Line) -> list[Phase]:
    samples: dict[float, Sample] = defaultdict(list)
    for line in lines:
        samples[line["since_start_s"]].append(line)
    starts = {0.0: "calm"}
    for fault in reversed(report["faults"]):
        starts[round(fault["at_s"])] = fault["text"].split(" (")[0]
    phases = [Phase("cold start", 0, [])]
    phases += [Phase(name, began, []) for began, name in sorted(starts.items())]
    for _, sample in sorted(samples.items()):
        at = sample[0]["at_s"]
        phase = phases[0] if at is None else [each for each in phases if each.began <= at][-1]
        phase.samples.append(sample)
    return [phase for phase in phases if phase.samples]


def hosts_out(line: Line, scope: str | None) -> int:
    if scope is None:
        return int(line["hosts"] - line["ready"])
    widths = line["scopes"].get(scope, {})
    bound = "too_wide" in widths
    return int(line["hosts"] - widths["reading"] + widths["too_wide"]) if bound else 0


def tail_row(phase: Phase, scope: str | None) -> list[str]:
    """Seconds from the phase's start until, after the worst moment, so many of those were back."""
    clock = "at_s" if scope else "since_start_s"
    times = [sample[0][clock] - phase.began for sample in phase.samples]
    out = [sum(hosts_out(line, scope) for line in sample) for sample in phase.samples]
    most = max(out)
    peak = out.index(most)

    def back(share: float) -> str:
        left = most * (1 - share)
        later = (time for time, count in zip(times[peak:], out[peak:]) if count <= left)
        return next((f"{time:.2f}" for time in later), "never") if most else ""

    return [phase.name, scope or "all", f"{most:,}", f"{times[peak]:.2f}" if most else "",
            back(0.5), back(0.9), back(1), f"{out[-1]:,}"]


def server_row(phase: Phase) -> list[str]:
    servers = [server for sample in phase.samples for line in sample for server in line["servers"]
               if server["running"]]

    def total(key: str) -> float:
        return float(sum(server[key] for server in servers))

    packets = max(total("packets"), 1)
    queued = sum(server["queued_ms"] * server["packets"] for server in servers) / packets
    full = sum(server["interface_busy"] > 0.95 for server in servers) / len(servers)
    shares = [total(key) / len(servers) for key in ("replying", "controlling", "saving")]
    return [phase.name, f"{total('interface_busy') / len(servers):.0%}", f"{full:.0%}",
            f"{queued:.1f}", f"{total('dropped') / (packets + total('dropped')):.1%}",
            *(f"{share:.1%}" for share in shares)]


def parts_row(phase: Phase, scope: str, key: str, weight: str) -> list[str] | None:
    found = [widths for sample in phase.samples for line in sample
             if (widths := line["scopes"].get(scope, {})).get(key)]
    if not found:
        return None
    hosts = sum(widths[weight] for widths in found)
    means = [sum(widths[key][part] * widths[weight] for widths in found) / hosts for part in PARTS]
    return [phase.name, scope, *(f"{mean:.2f}" for mean in means[:-2]), f"{means[-2]:.0f}",
            f"{means[-1]:.0%}"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("gauges", type=Path)
    parser.add_argument("report", type=Path)
    args = parser.parse_args()
    lines = [json.loads(line) for line in args.gauges.read_text().splitlines()]
    phases = phases_of(lines, json.loads(args.report.read_text()))
    scopes = list(reversed(lines[0]["scopes"]))
    until_all_have_read = phases[0]._replace(
        samples=phases[0].samples + [phase.samples[0] for phase in phases[1:2]])

    table(["phase", "scope", "most out", "at", "half back", "90%", "the last", "out at its end"],
          [tail_row(until_all_have_read, None),
           *(tail_row(phase, scope) for phase in phases[1:] for scope in scopes)])
    table(["phase", "interface busy", "samples over 95%", "queue, ms", "dropped", "replying",
           "control", "disk"], map(server_row, phases))
    for title, key, weight in (("all hosts", "parts", "reading"),
                               ("hosts too wide", "parts_if_too_wide", "too_wide")):
        rows = (parts_row(phase, scope, key, weight) for scope in scopes for phase in phases[1:])
        table([title, "scope", "pin", "frame's age", "server's hop", "host's hop", "sync's age",
               "poll, ms", "away"], filter(None, rows))


if __name__ == "__main__":
    main()
