"""A check is one command that passes or fails, such as a test, a case or the lint of a file."""

import json
import os
from collections.abc import Sequence
from dataclasses import asdict, dataclass, field
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
CORES = len(os.sched_getaffinity(0))

# Exit statuses. Any other but 0 means a wrong answer. tests/support/late.h has LATE too.
LATE = 75  # nothing was wrong but a width or a deadline
SKIP = 77  # it has no verdict


@dataclass
class Check:
    name: str  # STAGE, or STAGE/...
    command: list[str]
    cores: float = 1  # how many to keep free for it
    realtime: bool = False  # whether a busy machine could change its verdict
    alone: bool = False  # whether it needs its whole lane, and so goes last there
    expected_s: float = 0
    timeout_s: int = 900
    folder: str = str(ROOT)
    labels: list[str] = field(default_factory=list)
    skip_pattern: str = ""  # what it prints if it skips itself and exits 0
    # What to run when it is played again, if not `command`. Only with this is a skip played again.
    replay: list[str] = field(default_factory=list)
    reports: str = ""  # the path, less a process's number, at which sanitizers write


@dataclass
class Result:
    name: str
    verdict: str  # ok, skipped, LATE or FAILED
    wall_s: float = 0
    cpu_s: float = 0
    start_s: float = 0  # since the first check started
    stall_ms: float = 0  # the machine's longest stall while it ran
    replayed: str = ""  # why it was played again, if it was
    output: str = ""

    @property
    def failed(self) -> bool:
        return self.verdict not in ("ok", "skipped")


def to_json(checks: Sequence[Check]) -> str:
    return json.dumps([asdict(check) for check in checks], indent=1)


def from_json(text: str) -> list[Check]:
    return [Check(**fields) for fields in json.loads(text)]
