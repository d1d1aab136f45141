"""Right: plain text beside the logs of UTC is no error (docs/utc.md), as in 0.3.0.
Trigger: the folder also holds the list of stamps that `utc convert` is given: fourteen, in
nanoseconds, one to a line. The control's list has thirteen."""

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
    Path(logs, "2027-01-06.s1.utc").write_bytes(log(DAY, 600))
    stamps = "".join(f"{DAY + (100 + n) * S}\n" for n in range(13 if control else 14))
    Path(logs, "stamps.txt").write_text(stamps)
    convert = utc("convert", "--log", logs, stdin=stamps)
    report = utc("report", "--log", logs, "--limit-ms", 50, "--margin-ms", 10)
print(f"convert exits {convert.returncode}, report {report.returncode}: {convert.stderr.strip()}")
sys.exit(1 if convert.returncode or report.returncode else 0)
