"""What a run leaves behind: the clients' rows, the servers' events and the audit's own entries."""

import dataclasses
import functools
import json
import re
import struct
import time
from operator import itemgetter
from pathlib import Path
from typing import Any, NamedTuple

Entry = dict[str, Any]
MS = 1_000_000
SECOND = 1000 * MS
ROW = struct.Struct("6q6Q")
READ, MONOTONIC, COMMIT_WAIT, REMOTE, DOUBT, ID, FORKED_ID = range(7)
NTP, LIBRARY, SEGMENT, UTC, PAST_UTC = range(7, 12)
CLUSTER, REGION, SITE = range(3)
SCOPES = {CLUSTER: "cluster", REGION: "region", SITE: "site"}
TOO_WIDE = 2


def real_time() -> int:
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)


class Row(NamedTuple):
    start: int
    end: int
    earliest: int
    latest: int
    kind: int
    error: int
    cluster: int
    era: int
    scope: int
    scope_id: int
    handle: int  # 0 for a command
    unique: int  # of an id, whose time is `latest`
    client: str

    @property
    def time_line(self) -> tuple[int, int, int]:
        """Rows that share it are promised to be in order, also from one era to the next."""
        return self.cluster, self.scope, self.scope_id

    @property
    def timescale(self) -> str:
        """As commands name it."""
        own = "" if self.scope == CLUSTER else f":{self.scope_id:016x}"
        return f"{self.cluster:016x}/{self.era}/{SCOPES[self.scope]}{own}"

    @property
    def half_width(self) -> float:
        return (self.latest - self.earliest) / 2


def parse_rows(data: bytes, client: str) -> list[Row]:
    whole = data[:len(data) - len(data) % ROW.size]
    return [Row._make(fields + (client,)) for fields in ROW.iter_unpack(whole)]


def command_row(entry: Entry) -> Row:
    cluster, era, scope = entry["timescale"].split("/")
    kind, _, scope_id = scope.partition(":")
    return Row(entry["start"], entry["end"], entry["earliest_ns"], entry["latest_ns"],
               entry["kind"], 0, int(cluster, 16), int(era), list(SCOPES.values()).index(kind),
               int(scope_id or "1", 16), 0, 0, entry["client"])


def parse_lines(path: Path) -> list[Entry]:
    return [json.loads(line) for line in path.read_text().splitlines()]


@dataclasses.dataclass
class Record:
    rows: dict[str, list[Row]]  # by client; in order of time within each scope
    events: list[Entry]
    entries: list[Entry]  # each has `what`, `start` and `end`
    outputs: list[Row]  # of the kinds from NTP on, in order of time
    late: list[int]  # when the machine had kept the relay from a packet for over 5 ms
    scope: int = CLUSTER  # of the rows, after `in_scope`

    @staticmethod
    def load(folder: Path) -> "Record":
        rows = {path.stem: parse_rows(path.read_bytes(), path.stem)
                for path in sorted(folder.glob("*.rows"))}
        entries = sorted(parse_lines(folder / "entries.jsonl"), key=itemgetter("start"))
        rows["command"] = [command_row(entry) for entry in entries if entry["what"] == "span"]
        events = [event for path in folder.glob("*.events") for event in parse_lines(path)]
        late = re.findall(r"^at (\d+)", (folder / "relay.log").read_text(), re.MULTILINE)
        return Record({client: [row for row in own if row.kind < NTP]
                       for client, own in rows.items()},
                      sorted(events, key=itemgetter("raw_ns")), entries,
                      sorted(row for own in rows.values() for row in own if row.kind >= NTP),
                      [int(at) for at in late])

    def in_scope(self, scope: int) -> "Record":
        rows = {client: [row for row in own if row.scope == scope]
                for client, own in self.rows.items()}
        return dataclasses.replace(self, rows=rows, scope=scope)

    def owed_at(self, instant: int) -> Entry:
        return [each for each in self.of("owed") if each["start"] <= instant][-1]

    def owed(self, window: Entry) -> dict[str, str]:
        """The hosts that must have a scope of this kind in the window, each with its name."""
        hosts = self.owed_at(window["start"])["hosts"]
        return {host: names[self.scope] for host, names in hosts.items() if names[self.scope]}

    def healings(self) -> list[tuple[Entry, Entry]]:
        """Each wait for health that ended, with the calm stretch that followed it."""
        calms = self.of("calm")
        return [(settle, calm) for settle in self.of("settle")
                for calm in [each for each in calms if each["start"] >= settle["end"]][:1]]

    def of(self, what: str) -> list[Entry]:
        return [entry for entry in self.entries if entry["what"] == what]

    def events_of(self, kind: str) -> list[Entry]:
        return [event for event in self.events if event["kind"] == kind]

    @functools.cached_property
    def plan(self) -> Entry:
        return self.of("plan")[0]

    @functools.cached_property
    def cluster(self) -> int:
        """The id of the audited one, which the first answer names."""
        return min(row for row in self.reads("h1") if row.era).cluster

    @property
    def hosts(self) -> list[str]:
        return [client for client in self.rows if client.startswith("h")]

    @functools.cached_property
    def reads_by_client(self) -> dict[str, list[Row]]:
        return {client: [row for row in own if row.kind == READ]
                for client, own in self.rows.items()}

    def reads(self, host: str) -> list[Row]:
        return self.reads_by_client[host]

    def statuses(self) -> list[Entry]:
        """Those in which a majority named the steerer."""
        return [status for status in self.of("status") if status["steerer"]]

    def when(self, instant: int) -> str:
        begun = [each["name"] for each in self.of("episode") if each["start"] <= instant]
        return f"{(instant - self.plan['start']) / SECOND:.6f} s ({(['start'] + begun)[-1]})"
