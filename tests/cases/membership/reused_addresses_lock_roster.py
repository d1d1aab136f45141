"""Right: servers may move to any address (C33), and dead members can then be removed and replaced
(O8, O15).
Trigger: of five servers two die for good, and two others come back at the addresses that those had,
as with DHCP or pods.
The control moves the same two servers to unused addresses."""

import re
import sys

from world import World, until, verdict

control = sys.argv[1:] == ["control"]
with World() as w:
    names = ["s1", "s2", "s3", "s4", "s5"]
    w.init({name: "a" for name in names})
    w.start(*names)
    w.healthy()
    w.kill("s4", "s5")
    for name, place in (("s1", "x" if control else "s4"), ("s2", "y" if control else "s5")):
        w.kill(name)
        path = w.dir / "prod/servers" / name / "server.toml"
        path.write_text(
            re.sub(r"(?m)^(address|listen) = .*", rf'\1 = "{w.address(place)}"', path.read_text())
        )
        w.start(name)

        def listed():
            return {m["name"]: m["address"] for m in w.status().get("members", [])}.get(
                name
            ) == w.address(place)

        until(listed, 15, f"{name} did not move")
    until(lambda: w.status()["steerer"], 10, "no steerer")
    failed = []
    for words in (
        ("member", "remove", "s4"),
        ("member", "remove", "s5"),
        ("settings", "set", "--poll-ms", 150),
        ("member", "add", "s6", "--site", "a", "--address", w.address("s6")),
    ):
        done = w.admin(*words)
        print(
            *words[:3],
            "->",
            done.returncode,
            done.stderr.strip().splitlines()[-1:] if done.returncode else "",
        )
        failed += [words] * (done.returncode != 0)
    print("recover ->", w.admin("recover", "--yes").stdout.strip().replace("\n", " "))
    members = [m["name"] for m in w.status()["members"]]
    verdict(failed, f"{len(failed)} of 4 changes were refused; the members are {members}")
