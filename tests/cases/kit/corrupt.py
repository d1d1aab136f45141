"""Damage to the file in an agent's data folder."""

import signal
import struct
import time
from pathlib import Path

from world import World, until, verdict

SERVERS, SOUND, COPIES = ["s1", "s2", "s3"], ["h1", "h2", "h3", "h4"], ["original", "clone"]
YEAR = 365 * 86_400 * 10**9


def without_checksum(content: bytes) -> bytes:
    """As version 1 has it."""
    return b"\x01" + content[1:-8]


def put_ahead(content: bytes) -> bytes:
    """Adds ten years to each time of the present."""
    data = bytearray(content)
    for at in range(len(data) - 7):
        [value] = struct.unpack_from("<q", data, at)
        if abs(value - time.time_ns()) < 3600 * 10**9:
            struct.pack_into("<q", data, at, value + 10 * YEAR)
    return bytes(data)


def judge_two_copies(damaged: bool, has_checksum: bool) -> None:
    """After a power cut, two of six hosts start with the same file."""
    with World() as w:
        signal.alarm(295)
        w.software_clocks()
        w.init(dict.fromkeys(SERVERS, "a"), "--refuse-ms", 10)
        w.start(*SERVERS)
        folder = w.dir / "prod/hosts/a/data"
        files: list[Path] = []
        for name in COPIES:
            w.host(name, "a")
            until(lambda: w.now(name), 30, "no time")
            files += until(lambda: set(folder.glob("*.reach")) - set(files), 20, "no file")
        for name in SOUND:
            w.host(name, "a")
        until(lambda: all(map(w.now, SOUND)), 30, "no time")
        w.power_off(*SERVERS, *SOUND, *COPIES)
        content = files[0].read_bytes()
        content = content if has_checksum else without_checksum(content)
        for file in files:
            file.write_bytes(put_ahead(content) if damaged else content)
        w.start(*SERVERS)
        for name in SOUND + COPIES:
            w.host(name, "a")
        until(lambda: w.status().get("steerer"), 30, "no steerer")
        # An unattended era takes about 100 s.
        span = until(lambda: w.now("h1"), 200 if has_checksum else 130)
        if not span and not has_checksum:
            if "holds a time" not in str(waits := w.status().get("waits")):
                verdict(True, f"`status` names no file: {waits}")
            words = "--no-host-survived", "--not-before", time.time_ns(), "--yes"
            until(lambda: w.admin("recover", *words).returncode == 0, 20)
            span = until(lambda: w.now("h1"), 20)
        lead = (span[0] - time.time_ns()) / 10**9 if span else 0
        verdict(not span or lead > 60,
                f"the new era is {lead:.0f} s ahead of every clock" if span else "no era began")
