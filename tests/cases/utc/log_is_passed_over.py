"""Neither `utc report` nor `utc convert` passes over a file that may hold a log: a compressed,
packed, encrypted or renamed one is an error, and `report` exits 1 on damage that no crash explains
(U13). Trigger: s2's log, which contradicts s1's, is packed or encrypted in some ordinary ways, or
has a flipped digit in the last line of a block. The control uses s2's as NAME.utc.gz."""

import gzip
import hashlib
import lzma
import os
import subprocess
import sys
import tempfile
from pathlib import Path

S, START = 10**9, 1_799_229_600 * 10**9  # 2027-01-06T10:00
HEADER = (
    "spanclock-utc 1 a6b6f004cffb8a0a 1799000000000000 100 150 0000000000000000 00000000000000e1"
)


def sealed(header, line):  # as docs/internals/formats.md has it
    return f"{line} {hashlib.blake2b((header + line).encode()).hexdigest()[:8]}\n"


def log(offset):
    return "".join(
        ("\n" + sealed("", HEADER) if n % 30 == 0 else "")
        + sealed(HEADER, f"c {START + n * S} {offset - 600000} {offset + 600000} 0")
        for n in range(600)
    ).encode()


sound, other, noise = log(0), log(50_000_000), os.urandom(9999)
lines = sound.split(b"\n")
# whole, and followed by its own line break and a blank line
lines[31] = lines[31].replace(b"600000 0", b"700000 0")
cases = (
    [("2027-01-06.s2.utc.gz", gzip.compress(other), "report convert")]
    if sys.argv[1:] == ["control"]
    else [
        ("s2-logs.gpg", b"\x8c\x0d\x04\x09" + noise, "report convert"),  # as gpgtar writes
        ("2027-01-06.s2.age", b"age-encryption.org/v1\n" + noise, "report convert"),
        ("s2-logs.rar", b"Rar!\x1a\x07\x01\x00" + noise, "report convert"),
        ("s2-logs.lzma", lzma.compress(other, lzma.FORMAT_ALONE), "report convert"),
        # the morning's part, beside the afternoon's
        ("2027-01-06.s1.utc.gpg", b"\x8c\x0d\x04\x09" + noise, "report convert"),
        ("2027-01-06.s2.utc", gzip.compress(other), "convert"),  # compressed under its own name
        ("2027-01-06.s3.utc", b"\n".join(lines), "report"),
    ]
)
passed = []
for name, content, commands in cases:
    with tempfile.TemporaryDirectory() as logs:
        Path(logs, "2027-01-06.s1.utc").write_bytes(sound)
        Path(logs, name).write_bytes(content)
        for command in commands.split():
            more = (
                ["--limit-ms", "10", "--margin-ms", "1"]
                if command == "report"
                else [str(START + 100 * S)]
            )
            if (
                subprocess.run(
                    ["build/bin/spanclock", "utc", command, "--log", logs, *more],
                    capture_output=True,
                ).returncode
                == 0
            ):
                passed.append(f"{command} with {name}")
print("exit 0 from " + "; ".join(passed) if passed else "every such file was an error")
sys.exit(1 if passed else 0)
