"""Right: after `helm uninstall` all servers stop, about 10 seconds after DNS has dropped their
names (docs/kubernetes.md), since their hook, `member wait-to-stop`, then gives up.

Trigger: resolv.conf is a pod's, and so ends its search list with the node's own domain. The
cluster's DNS says that the Service's name is gone, but has no working upstream for that domain,
and answers SERVFAIL there. In the control it answers NXDOMAIN there too. Needs root.
"""

import os
import re
import socket
import subprocess
import sys

from world import BIN, World, until, verdict

if os.environ.get("OWN_NET") != str(os.getpid()):
    os.environ["OWN_NET"] = str(os.getpid())
    os.execvp("unshare", ["unshare", "-nm", sys.executable, "-B", *sys.argv])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

SERVICE = "clock.spanclock.svc.cluster.local"
SERVERS = ["s1", "s2", "s3"]
NXDOMAIN, SERVFAIL = 3, 2
records: list[str] = []


def serve_names() -> None:
    while not w.over:
        try:
            query, source = ear.recvfrom(512)
        except TimeoutError:
            continue
        at, labels = 12, []
        while size := query[at]:
            labels.append(query[at:][1:][:size].decode())
            at += size + 1
        name, question = ".".join(labels), query[12:][: at - 7]
        found = list(records) if name == SERVICE else []
        code = 0 if found else NXDOMAIN
        if not name.endswith(".cluster.local") and "control" not in sys.argv:
            code = SERVFAIL
        if question[-4:-2] != b"\0\1":
            found = []
        head = query[:2] + bytes([0x85, 0x80 | code, 0, 1, 0, len(found), 0, 0, 0, 0])
        answers = [b"\xc0\x0c\0\1\0\1\0\0\0\5\0\4" + socket.inet_aton(ip) for ip in found]
        ear.sendto(head + question + b"".join(answers), source)


with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as ear, World() as w:
    ear.bind(("127.0.0.1", 53))
    ear.settimeout(0.1)
    w.thread(serve_names)
    (w.dir / "resolv.conf").write_text(
        "nameserver 127.0.0.1\noptions ndots:5\n"
        "search spanclock.svc.cluster.local svc.cluster.local cluster.local corp.example\n"
    )
    subprocess.run(["mount", "--bind", w.dir / "resolv.conf", "/etc/resolv.conf"], check=True)
    w.init(dict.fromkeys(SERVERS, "east"))
    w.start(*SERVERS)
    w.healthy()
    records += [w.address(name).split(":")[0] for name in SERVERS]
    config = w.dir / "prod/pod.toml"
    seeds = f'seeds = ["{SERVICE}:{w.port}"]'
    config.write_text(re.sub(r"seeds = \[[^]]*\]", seeds, (w.dir / "prod/admin.toml").read_text()))
    w.kill("s3")
    with open(w.dir / "hook.log", "wb") as log:
        words = ["member", "wait-to-stop", "s1", "--config", str(config)]
        w.procs["hook"] = hook = subprocess.Popen([BIN / "spanclock", *words], stderr=log)
    until(lambda: "for s" in (w.dir / "hook.log").read_text(), 10, "the hook does not wait")
    records.clear()
    ended = until(lambda: hook.poll() is not None, 35)
    said = (w.dir / "hook.log").read_text().splitlines()[-1]
    verdict(not ended, f"the hook {'ended' if ended else 'still waits after 35 s'}: {said}")
