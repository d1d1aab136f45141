"""Right: the files from `key issue` work at once (S6; runbook, "Add a server").
Trigger: the first two servers have been replaced, by the runbook. The command takes its seeds from
the folders in prod/servers, which still hold the removed servers. The control removes none."""
import sys

from world import World, until, verdict

control = sys.argv[1:] == ["control"]
S = ["s1", "s2", "s3"]
with World() as w:
    w.software_clocks()
    w.init(dict.fromkeys(S, "east"))
    w.start(*S)
    w.healthy()
    for old, new in (("s1", "s4"), ("s2", "s5")):
        w.join(new, "east")
        if control:
            continue
        until(lambda: w.admin("member", "remove", old).returncode == 0, 10, "no removal")
        w.power_off(old)
        w.healthy()
    if w.admin("settings", "set", "--host-site", "office").returncode:
        sys.exit(2)
    issue = w.cli("key", "issue", "office", "--dir", w.dir / "prod")
    print(f"key issue exits {issue.returncode}:", (issue.stdout + issue.stderr).strip())
    seeds = (w.dir / "prod/hosts/office/agent.toml").read_text().split("seeds = ")[1].split("]")[0]
    print("seeds:", *seeds.split(), "]; members:", [m["address"] for m in w.status()["members"]])
    w.host("h1", "office")
    reads = until(lambda: w.now("h1"), 15)
    why = w.cli("why", "--page", w.shm / "h1.page")
    verdict(
        not reads,
        (
            "the new host reads"
            if reads
            else "the new host has no time after 15 s: " + " ".join(why.stdout.split())[:160]
        ),
    )
