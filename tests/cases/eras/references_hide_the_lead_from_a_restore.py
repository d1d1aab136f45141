"""Right: a new era begins above all earlier reads (C4, B1), and keeps the lead that the backup
records (C59). An honest wait would be right too.
Trigger: the cluster has references for UTC, whose chronyds run with -x as in the chart. The
servers' wall clocks have been 40 s slow since before the backup, so stamps lead them. Every machine
and disk is lost. s1 gets its backup, the others catch up from it, and s1 loses power again. The
operator runs what `status` names, on a true word. The control has no references; with `stays`, s1
stays up."""

import os
import re
import signal
import socket
import struct
import subprocess
import sys
import time

if os.environ.get("OWN_NET") != str(os.getpid()):
    os.environ["OWN_NET"] = str(os.getpid())
    os.execvp("unshare", ["unshare", "-n", sys.executable, "-B", *sys.argv])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

from dates import own_wall_clock  # noqa: E402
from lead import H, S, follow_status_and_judge, must, start_hosts  # noqa: E402
from world import World, disorder, until  # noqa: E402


def serve_ntp(w):
    port = socket.socket(type=socket.SOCK_DGRAM)
    port.bind(("127.0.1.1", 123))
    port.settimeout(0.2)
    while not w.over:
        try:
            request, client = port.recvfrom(500)
        except TimeoutError:
            continue
        stamp = struct.pack(">Q", ((time.time_ns() + 2208988800 * 10**9) << 32) // 10**9)
        head = struct.pack(">BBBbII4s", 0x24, 1, request[2], -20, 0, 32, b"GPS")
        port.sendto(head + stamp + request[40:48] + 2 * stamp, client)


def boot(w, name, slow):
    preload = ["env", f"LD_PRELOAD={w.dir}/shim.so"] * slow
    config = w.dir / f"{name}.conf"
    config.write_text(
        f"server 127.0.1.1 iburst minpoll -1 maxpoll -1\ncmdport {7320 + S.index(name)}\n"
        f"bindcmdaddress /\npidfile {w.dir}/{name}.pid\n"
    )
    chronyd = [os.environ["CHRONYD"], "-x", "-d", "-U", "-u", "root", "-f", config]
    w.argv["chronyd-" + name] = [*preload, *chronyd]
    w.argv[name] = [*preload, *w.argv[name][-3:]]
    w.start("chronyd-" + name, name)


with World() as w:
    signal.alarm(200)
    own_wall_clock(w.dir).value = -40 * 10**9
    w.thread(lambda: serve_ntp(w))
    w.init(dict.fromkeys(S, "east"))
    for number, name in enumerate(S):
        toml = w.argv[name][-1]
        toml.write_text(
            f'chronyd = "127.0.0.1:{7320 + number}"\nleap_list = "none"\n' + toml.read_text()
        )
        boot(w, name, slow=False)
    start_hosts(w)
    if "control" not in sys.argv:
        must(w.admin("settings", "set", "--utc-references", ",".join(S)), "naming the references")
    for name in S:  # one at a time, the servers move to machines whose wall clocks are slow
        until(lambda: w.admin("status", "--check", "--servers-only").returncode == 0, 20, "unwell")
        w.power_off(name, "chronyd-" + name)
        boot(w, name, slow=True)
    if "control" not in sys.argv:
        until(lambda: (w.status().get("utc") or {}).get("age_ns"), 30, "no UTC")
    time.sleep(20)
    backup = w.state("s1").read_bytes()
    print("at the backup:", *re.findall(r"(?mi)^(?:utc|warning).*", w.admin("status").stdout))
    time.sleep(45)
    until(lambda: all(map(w.now, H)) and not disorder(w.reads)[0], 1, "no sound reads")

    w.power_off(*S, *H)
    for name in S:
        w.state(name).unlink()
    w.state("s1").write_bytes(backup)
    w.start(*S)
    start_hosts(w)

    def all_in() -> bool:
        states = [member["state"] for member in w.status().get("members", [])]
        return sorted(states) == ["following", "following", "steering"]

    until(all_in, 20, "the empty servers don't catch up")
    if "stays" not in sys.argv:
        w.power_off("s1")
    follow_status_and_judge(w)
