"""Right: a local user with no key can't keep a server from giving time (S2).
Trigger: while a server restarts, the user `nobody` binds its port. The control binds nothing."""

import os
import socket
import sys
import time

from world import World, verdict

with World() as world, socket.socket(type=socket.SOCK_DGRAM) as held:
    world.init(dict.fromkeys(["s1", "s2", "s3"], "east"))
    world.start("s1", "s2", "s3")
    world.healthy()
    world.kill("s3")
    if sys.argv[1:] != ["control"]:
        os.seteuid(65534)
        held.bind((f"{world.real}.{world.number('s3')}", world.port))
        os.seteuid(0)
    world.start("s3")
    time.sleep(8)
    check = world.admin("status", "--check", "--timeout", 10)
    verdict(check.returncode, f"status --check exits {check.returncode}")
