"""Right: a rotation causes no outage, and `use` refuses while a node lacks the new key (S9).
Trigger: two `key rotate add` run at once on one folder, as a retry may. The control runs them one
after the other."""
import subprocess
import sys
import time

from world import BIN, World, verdict

control = sys.argv[1:] == ["control"]
S = ["s1", "s2", "s3"]
with World() as w:
    w.init(dict.fromkeys(S, "east"))
    w.start(*S)
    w.host("h1", "east")
    w.healthy()
    prod = w.dir / "prod"
    before = {path: path.read_bytes() for path in prod.rglob("*.keys")}
    for tries in range(1, 201):
        for path, old in before.items():
            path.write_bytes(old)
        both = []
        for _ in range(2):
            both.append(
                subprocess.Popen(
                    [BIN / "spanclock", "key", "rotate", "add", "--dir", prod],
                    stdout=subprocess.DEVNULL,
                    stderr=subprocess.DEVNULL,
                )
            )
            if control:
                both[-1].wait()
        codes = [p.wait() for p in both]
        odd = [
            s
            for s in S
            if (prod / "servers" / s / "server.keys").read_bytes()
            != (prod / "cluster.keys").read_bytes()
        ]
        level = all(b"generation = 2" in path.read_bytes() for path in before)
        if odd and level and 0 in codes:
            break
    else:
        verdict(False, "in 200 tries every server got the keys of cluster.keys")
    w.signal(1, *S, "h1")
    use = w.cli("key", "rotate", "use", "--dir", prod, "--timeout", 8).returncode
    line = (
        f"try {tries}: the two exit {codes}, and {odd} hold another secret under the same"
        f" generation; `use` exits {use}"
    )
    if use == 0:  # the files reach the machines one by one
        first = odd[0] if len(odd) == 3 else next(s for s in S if s not in odd)
        w.signal(1, first, "h1")
        time.sleep(2)
        status = w.admin("status", "--check")
        unanswered = (said for said in status.stdout.splitlines() if "answer" in said)
        line += (
            f"; with {first} and the host a step ahead, status --check exits {status.returncode}:"
            f" {next(unanswered, status.stderr.strip())}"
        )
    verdict(use == 0, line)
