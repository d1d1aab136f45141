"""Right: with every disk lost, the `state` files from `init` restart the cluster from running
hosts; `recover` accepts the loss of later changes (C44; runbook, "Disks and snapshots"), and
`status` names a remedy that works (O6).
Trigger: each of the first three servers has been replaced since, by the runbook. The control has
replaced only two."""
import re
import sys
import time

from world import World, disorder, until, verdict

control = sys.argv[1:] == ["control"]
S, H = ["s1", "s2", "s3"], ["h1", "h2", "h3"]
N = ["s4", "s5", "s6"][: 2 if control else 3]
with World() as w:
    w.software_clocks()
    w.init(dict.fromkeys(S, "east"))
    from_init = w.state("s1").read_bytes()
    w.start(*S)
    for h in H:
        w.host(h, "east")
    w.healthy()
    for old, new in zip(S, N):
        w.join(new, "east")
        until(lambda: w.admin("member", "remove", old).returncode == 0, 10, "no removal")
        time.sleep(1)
        w.power_off(old)
        w.healthy()
    live = [s for s in S + N if s in w.procs]
    time.sleep(2)

    w.power_off(*live)
    for s in live:
        w.state(s).write_bytes(from_init)
    w.start(*live)
    time.sleep(5)
    waits = [(x["why"], x["remedy"]) for x in w.status().get("waits", [])]
    print("status:", waits)
    if advised := re.search(r'set (name = "\w+") and site = "east" in one server.toml', str(waits)):
        renamed = N.pop(0)
        config = w.dir / "prod/servers" / renamed / "server.toml"
        config.write_text(config.read_text().replace(f'name = "{renamed}"', advised[1]))
        w.kill(renamed)
        w.start(renamed)
        time.sleep(3)
    recover = w.admin("recover", "--yes", "--timeout", 10)
    print(f"recover exits {recover.returncode}:", recover.stderr.strip().splitlines()[-1])
    codes = [recover.returncode]
    for s in N:
        add = w.admin(
            "member", "add", s, "--site", "east", "--address", w.address(s), "--timeout", 4
        )
        print(f"member add {s} exits {add.returncode}", add.stderr.strip())
        codes.append(add.returncode)
    back = until(
        lambda: all(
            w.cli(
                "health", "--scope", "cluster", "--limit-ms", 50, "--page", w.shm / f"{h}.page"
            ).returncode
            == 0
            for h in H
        ),
        10,
    )
    verdict(
        not back or any(codes) or disorder(w.reads)[0],
        (
            f"three servers and three hosts run; the commands exit {codes}; the hosts"
            f" {'sync again' if back else 'get no time'}"
        ),
    )
