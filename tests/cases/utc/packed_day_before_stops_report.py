"""Right: a compressed log is no error if "its name dates it outside the period asked for"
(docs/utc.md), so the manual's report on one whole day works in an archive whose older days are
compressed. Trigger: the day before is compressed. In the control it is the day before that."""

import gzip
import hashlib
import subprocess
import sys
import tempfile
from pathlib import Path

S, DAY = 10**9, 1_799_193_600 * 10**9  # 2027-01-06
HEADER = (
    "spanclock-utc 1 a6b6f004cffb8a0a 1799000000000000 100 150 0000000000000000 00000000000000e1"
)


def sealed(header: str, line: str) -> str:  # as docs/internals/formats.md has it
    return f"{line} {hashlib.blake2b((header + line).encode()).hexdigest()[:8]}\n"


def log(start: int, seconds: int) -> bytes:
    return "".join(
        ("\n" + sealed("", HEADER) if n % 30 == 0 else "")
        + sealed(HEADER, f"c {start + n * S} -600000 600000 0")
        for n in range(seconds)
    ).encode()


def utc(*words: object, stdin: str = "") -> subprocess.CompletedProcess[str]:
    argv = ["build/bin/spanclock", "utc", *map(str, words)]
    return subprocess.run(argv, input=stdin, capture_output=True, text=True)


control = sys.argv[1:] == ["control"]
with tempfile.TemporaryDirectory() as logs:
    Path(logs, "2027-01-06.s1.utc").write_bytes(log(DAY, 86400))
    back = 2 if control else 1
    older = gzip.compress(log(DAY - back * 86400 * S, 86400))
    Path(logs, f"2027-01-0{6 - back}.s1.utc.gz").write_bytes(older)
    period = ("--from", "2027-01-06", "--to", "2027-01-07")
    report = utc("report", "--log", logs, *period, "--limit-ms", 50, "--margin-ms", 10)
print(f"report exits {report.returncode}: {report.stderr.strip()}")
sys.exit(1 if report.returncode else 0)
