"""Right: on a healthy cluster each change is confirmed once a majority has it on disk (O8, C31),
however many run at once.
Trigger: 20 `member add` commands at once, as from `xargs -P` or Ansible, with disks whose fsync
takes 25 ms. No fault.
The control runs the same 20 commands, three at a time."""

import struct
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from world import BIN, MS, World, until, verdict

NO_ANSWER = 3
control = sys.argv[1:] == ["control"]
with World() as w:
    first, joiners = ["s1", "s2", "s3"], [f"n{n}" for n in range(20)]
    w.init({name: "a" for name in first})
    (w.shm / "disk").write_bytes(struct.pack("<qqq", 25 * MS, 0, 0))
    slow = ["env", f"LD_PRELOAD={BIN}/spanclock-lab-disk.so", f"SPANCLOCK_LAB_DISK={w.shm}/disk"]
    for name in first:
        w.argv[name] = slow + w.argv[name]
    w.start(*first)
    w.healthy()

    def adding(name):
        return ("member", "add", name, "--site", "a", "--address", w.address(name))

    for name in joiners:
        until(lambda: w.admin(*adding(name), "--files-only").returncode == 0, 5, "no files")
        w.adapt(name)
        w.argv[name] = slow + w.argv[name]
        w.start(name)
    # the first change skips versions
    assert w.admin("settings", "set", "--poll-ms", 200).returncode == 0
    before, began = w.status(), time.monotonic()
    with ThreadPoolExecutor(3 if control else 20) as pool:
        codes = [done.returncode for done in pool.map(lambda name: w.admin(*adding(name)), joiners)]
    took, after = time.monotonic() - began, w.status()
    failed = sum(code != 0 for code in codes)
    verdict(
        {*codes} - {0, NO_ANSWER},
        (
            f"{failed} of 20 commands timed out, in {took:.1f} s;"
            f" {len(after['members']) - 3} servers joined; the roster's version rose by"
            f" {after['roster_version'] - before['roster_version']};"
            f" {after['epoch'] - before['epoch']} takeovers"
        ),
        late=NO_ANSWER in codes,
    )
