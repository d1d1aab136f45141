"""What a run leaves behind: the clients' rows, the servers' events and the audit's own entries."""

import dataclasses
import json
import struct
import time
from operator import itemgetter
from pathlib import Path
from typing import Any, NamedTuple

Entry = dict[str, Any]
MS = 1_000_000
SECOND = 1000 * MS
ROW = struct.Struct("6q")
READ, MONOTONIC, COMMIT_WAIT, REMOTE, DOUBT = range(5)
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
    client: str

    @property
    def half_width(self) -> float:
        return (self.latest - self.earliest) / 2


def parse_rows(data: bytes, client: str) -> list[Row]:
    whole = data[:len(data) - len(data) % ROW.size]
    return [Row._make(fields + (client,)) for fields in ROW.iter_unpack(whole)]


def parse_lines(path: Path) -> list[Entry]:
    return [json.loads(line) for line in path.read_text().splitlines()]


@dataclasses.dataclass
class Record:
    rows: dict[str, list[Row]]  # by client, in order of time
    events: list[Entry]
    entries: list[Entry]  # each has `what`, `start` and `end`

    @staticmethod
    def load(folder: Path) -> "Record":
        rows = {path.stem: parse_rows(path.read_bytes(), path.stem)
                for path in sorted(folder.glob("*.rows"))}
        entries = sorted(parse_lines(folder / "entries.jsonl"), key=itemgetter("start"))
        rows["command"] = [
            Row(entry["start"], entry["end"], entry["earliest_ns"], entry["latest_ns"],
                entry["kind"], 0, entry["client"]) for entry in entries if entry["what"] == "span"]
        events = [event for path in folder.glob("*.events") for event in parse_lines(path)]
        return Record(rows, sorted(events, key=itemgetter("raw_ns")), entries)

    def of(self, what: str) -> list[Entry]:
        return [entry for entry in self.entries if entry["what"] == what]

    def events_of(self, kind: str) -> list[Entry]:
        return [event for event in self.events if event["kind"] == kind]

    @property
    def plan(self) -> Entry:
        return self.of("plan")[0]

    @property
    def hosts(self) -> list[str]:
        return [client for client in self.rows if client.startswith("h")]

    def reads(self, host: str) -> list[Row]:
        return [row for row in self.rows[host] if row.kind == READ]

    def statuses(self) -> list[Entry]:
        """Those in which a majority named the steerer."""
        return [status for status in self.of("status") if status["steerer"]]

    def when(self, instant: int) -> str:
        begun = [each["name"] for each in self.of("episode") if each["start"] <= instant]
        return f"{(instant - self.plan['start']) / SECOND:.6f} s ({(['start'] + begun)[-1]})"
