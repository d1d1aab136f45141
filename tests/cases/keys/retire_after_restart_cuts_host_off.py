"""Right: `key rotate retire` refuses while a host lags (S9), and `status --check` fails on an
incomplete list of hosts (O7).
Trigger: after the step `use`, the servers take their keys by a restart, one at a time and gated on
`status --check`, in place of SIGHUP. One host has missed that step. The control sends SIGHUP."""
import shutil
import signal
import sys
import time

from world import World, until, verdict

control = sys.argv[1:] == ["control"]
S, H = ["s1", "s2", "s3"], ["h1", "h2", "h3"]
with World() as w:

    def rotate(step):
        return w.cli("key", "rotate", step, "--dir", w.dir / "prod")

    w.software_clocks()
    w.init(dict.fromkeys(S, "east"))
    own = w.dir / "h3-files"  # the other nodes read theirs from prod/
    shutil.copytree(w.dir / "prod/hosts/east", own, ignore=shutil.ignore_patterns("*.new"))
    w.start(*S)
    for h in H:
        w.host(h, "east")
        w.kill(h)
        w.argv[h] += ["--name", h]
    w.argv["h3"][2] = own / "agent.toml"
    w.start(*H)
    w.healthy()

    if rotate("add").returncode:
        sys.exit(2)
    shutil.copy(w.dir / "prod/hosts/east/host.keys", own)
    w.signal(signal.SIGHUP, *S, *H)
    until(lambda: rotate("use").returncode == 0, 10, "no step `use`")
    w.signal(signal.SIGHUP, "h1", "h2")  # the copy to h3 has failed
    time.sleep(5)  # the servers now know that h3 alone lags
    for s in S:
        if control:
            w.signal(signal.SIGHUP, s)
        else:
            w.kill(s)
            w.start(s)
        w.healthy()
    retire = rotate("retire")
    print(
        f"retire exits {retire.returncode}:",
        (retire.stderr or retire.stdout).strip().splitlines()[0 if retire.stderr else -1],
    )
    if retire.returncode:
        verdict(False, "retire refused while h3 lagged")

    w.signal(signal.SIGHUP, *S, "h1", "h2")
    time.sleep(25)
    health = w.cli("health", "--page", w.shm / "h3.page")
    print("h3:", (health.stdout + health.stderr).strip())
    verdict(
        True,
        (
            f"retire exited 0 while h3 lagged; 25 s later `health` on h3 exits {health.returncode},"
            f" but `status --check` exits {w.admin('status', '--check').returncode} and `hosts`"
            f" says: {w.admin('hosts').stdout.strip()}"
        ),
    )
