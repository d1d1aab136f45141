"""docs/deployment.md, "The network".
Right: the paths between three sites carry 1,000 bytes and send no ICMP, and those that the control
port hashes onto are dead. Hosts stay under 1 ms. Once the paths carry only 900, `status` says so.
`control` leaves the network alone."""

import sys
import time

from lan import agent_on, machine, server_on, watch
from verdicts import verdict
from sandbox import ready, sh


def must(command: str) -> None:
    if (done := sh(command)).returncode:
        print("could not set the scene:", command, done.stdout)
        sys.exit(2)


def drop_between_sites(match: str) -> None:
    if "control" not in sys.argv:
        must(f"nft 'add rule ip t between {match} drop'")


def status_blames_size() -> bool:
    return "large packets are dropped" in sh("spanclock status --config c/admin.toml").stdout


sites, flags = "abc", ""
for n in range(9):
    machine(n + 1, n // 3)
    flags += f" --server s{n + 1},{sites[n // 3]},10.9.{n // 3}.{n + 1}"
must(f"spanclock init --dir c {flags} && sed -i '$a reply_threads = 1' c/servers/*/server.toml")
must("nft 'add table ip t; add chain ip t between { type filter hook forward priority 0; }'")
for lan in range(3):
    must(f"nft add rule ip t between iifname br{lan} oifname br{lan} accept")
drop_between_sites("ip length > 1000")
for n in range(9):
    server_on(n + 1)
clocks = []
for lan, site in enumerate(sites):
    machine(100 + lan, lan)
    clocks.append(agent_on(100 + lan, site)[1])
if not all(map(ready, clocks)):
    sys.exit(2 if "control" in sys.argv else 1)

drop_between_sites("udp sport 7341")
time.sleep(2)
widest, refused, wrong = watch(clocks, 4)
blamed_early = status_blames_size()
drop_between_sites("ip length > 900")
time.sleep(2.5)  # a server remembers an answer for 2 s
blamed = status_blames_size()
verdict(
    refused or wrong or blamed_early or blamed == ("control" in sys.argv),
    f"{max(widest)} ms, {refused} refused, {wrong} wrong; named: {blamed_early}, then {blamed}",
    late=max(widest) >= 1,
)
