"""Right: the logs' bounds for a stamp contain UTC, unless most references were wrong within 4 s
(U1). Taking references off the list withdraws all that they said (U5).
Trigger: two of three references are 8 ms wrong. The operator stops their servers, and takes them
off the list. A stamp in the site's scope is taken 8 s after hosts have sound UTC again.
In the control the two are taken off the list, and keep running."""

import ctypes
import json
import sys
import time

import references
import sandbox
from references import Truth
from sandbox import lib, sh


def five_servers():
    sandbox.init([f"127.0.0.{n}:{7330 + 10 * n}" for n in range(1, 6)])
    sandbox.server("s4"), sandbox.server("s5")


references.init = five_servers
Truth.error, Truth.dispersion = [8_000_000, 8_000_000, 0], [0.0005, 0.0005, 0.01]
clock, processes = references.bring_up("iburst minpoll 0 maxpoll 0")
site = ctypes.c_void_p()
assert lib.spanclock_open_scope(None, b"site", ctypes.byref(site)) == 0
time.sleep(5)
if sys.argv[1:] != ["control"]:
    processes["s1"].terminate(), processes["s2"].terminate()
assert sh("spanclock settings set --utc-references s3 --config c/admin.toml").returncode == 0
time.sleep(2)
if references.watch(clock, 8) != (0, 0, 0):
    print("could not set the scene: the host had no sound UTC")
    sys.exit(2)
span = (ctypes.c_int64 * 2)()
before = Truth.now()
assert lib.spanclock_now(site, span) == 0
after = Truth.now()
time.sleep(3)
done = sh(f"spanclock utc convert --json --scope east --log c/servers {span[0]},{span[1]}")
if done.returncode != 0:
    print("`utc convert` gave no sure bounds:", done.stdout)
    sys.exit(1)
utc = json.loads(done.stdout)
miss = max(utc["earliest_ns"] - after, before - utc["latest_ns"], 0)
print(f"`utc convert` exited 0, and its bounds missed UTC by {miss / 1e6} ms")
sys.exit(1 if miss else 0)
