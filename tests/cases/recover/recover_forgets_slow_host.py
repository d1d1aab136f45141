"""Right: `recover --no-host-survived` is refused if a host with a readable span is heard (O12), and
`status` gives the true cause (O6).
Trigger: all servers reboot. The one host that survives has poll_ms = 7000 in its own agent.toml,
and goes on asking them. The operator does what `status` says. The control leaves that key out."""
import sys
import time

from world import World, disorder, until, verdict

control = sys.argv[1:] == ["control"]
S = ["s1", "s2", "s3"]
with World() as w:
    w.software_clocks()
    w.init(dict.fromkeys(S, "east"))
    w.start(*S)
    folder = w.dir / "prod/hosts/east"
    (folder / "slow.toml").write_text(
        (folder / "agent.toml").read_text() + ("" if control else "poll_ms = 7000\n")
    )
    w.host("h1", "east")
    w.kill("h1")
    w.argv["h1"][2] = folder / "slow.toml"
    w.start("h1")
    w.host("h2", "east")
    until(lambda: w.now("h1") and w.now("h2"), 15, "the hosts don't read")
    time.sleep(2)
    w.power_off(*S, "h2")
    w.start(*S)
    w.host("h2", "east")
    time.sleep(65)  # until h1 has searched for other steerers

    def says():
        return [x["why"].split(";")[0] for x in w.status().get("waits", [])]

    def none_left():
        return all(why.startswith("no host") for why in says() or [""])

    until(lambda: not none_left(), 10)
    misled = until(none_left, 10)
    print(
        "status:",
        says(),
        "; hosts:",
        w.admin("hosts").stdout.count(" ago"),
        "heard; h1 reads:",
        bool(w.now("h1")),
    )
    done = w.admin("recover", "--no-host-survived", "--yes")
    time.sleep(6)
    count, worst = disorder(w.reads)
    verdict(
        misled or done.returncode == 0 or count,
        (
            f"recover exits {done.returncode} (1 is right); "
            f"{count} of {len(w.reads)} reads lie below earlier ones, by up to {worst / 1000:.1f} s"
        ),
    )
