"""Right: a daemon that fails exits 1, and trouble with the log of UTC costs only entries of that
(O18, U10). So a running server that can get no further thread goes on, or exits 1.
Trigger: the servers' user has reached its limit of threads when UTC references are first set. The
control has no limit. It needs root, to run the servers as a user of their own."""

import os
import random
import socket
import struct
import subprocess
import sys
import time

from world import World, until, verdict

USER = random.randrange(200_000, 2_000_000)
AS_USER = ["setpriv", f"--reuid={USER}", f"--regid={USER}", "--clear-groups"]
SERVERS = ("s1", "s2", "s3")


def serve_ntp() -> None:
    while not world.over:
        try:
            request, client = source.recvfrom(500)
        except TimeoutError:
            continue
        stamp = struct.pack(">Q", ((time.time_ns() + 2208988800 * 10**9) << 32) // 10**9)
        head = struct.pack(">BBBbII4s", 0x24, 1, request[2], -20, 0, 32, b"GPS")
        source.sendto(head + stamp + request[40:48] + 2 * stamp, client)


if os.geteuid() != 0:
    print("could not set the scene: not root")
    sys.exit(2)
with World() as world:
    source = socket.socket(type=socket.SOCK_DGRAM)
    source.bind((f"{world.real}.200", 0))
    source.settimeout(0.1)
    world.thread(serve_ntp)
    commands = f"{world.real}.201"
    (world.dir / "chrony.conf").write_text(
        "server {} port {} iburst minpoll 0 maxpoll 0\n".format(*source.getsockname())
        + f"cmdport {world.port}\nbindcmdaddress {commands}\nbindcmdaddress /\ncmdallow 127/8\n"
        + f"pidfile {world.dir}/chronyd.pid\n"
    )
    chronyd = os.environ.get("CHRONYD", "chronyd")
    world.argv["chronyd"] = [chronyd, *"-x -4 -d -u root -f".split(), world.dir / "chrony.conf"]
    world.start("chronyd")

    world.init(dict.fromkeys(SERVERS, "east"))
    config = world.argv["s1"][-1]
    lines = f'chronyd = "{commands}:{world.port}"\nleap_list = "none"\n'
    config.write_text(lines + config.read_text())
    subprocess.run(["cp", world.argv["s1"][0], world.dir], check=True)  # the checkout may be closed
    subprocess.run(["chown", "-R", str(USER), world.dir, world.shm], check=True)
    for name in SERVERS:
        world.argv[name] = [*AS_USER, world.dir / "spanclock-server", *world.argv[name][1:]]
    world.start(*SERVERS)
    world.healthy()

    if sys.argv[1:] != ["control"]:
        for name in SERVERS:
            limit = ["prlimit", "--nproc=1", f"--pid={world.procs[name].pid}"]
            subprocess.run(AS_USER + limit, check=True)
    time.sleep(2)
    world.healthy()
    world.admin("settings", "set", "--utc-references", "s1", "--timeout", 3)

    def exits():
        return [world.procs[name].poll() for name in SERVERS]

    until(lambda: any(exits()) or list(world.dir.rglob("*.utc")), 15)
    time.sleep(2)
    last = (world.dir / "s1.log").read_text().splitlines()[-2:]
    verdict(any(code not in (None, 1) for code in exits()), f"exits: {exits()}; s1: {last}")
