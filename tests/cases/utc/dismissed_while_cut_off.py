"""Taking a reference off the list withdraws all that it said (U5, U1).
Trigger: s1, the only reference, is 50 ms off. It is cut off from the other servers, but not from
the host, and the operator lists the sound s2 and s3 in its place. In the control it isn't cut
off."""

import sys
import time

from references import S, Truth, bring_up, watch
from sandbox import sh

Truth.error = [50_000_000, 0, 0]
clock, _ = bring_up("iburst minpoll 0 maxpoll 0", references="s1")
rules = (
    "add table ip t; add chain ip t c { type filter hook input priority 0; }; add rule ip t c udp"
    " sport 7340-7349 udp dport 7350-7369 drop; add rule ip t c udp sport 7350-7369 udp dport"
    " 7340-7349 drop;"
    # A server's other ports don't show whose they are, so its channel may use none of them.
    " add rule ip t c udp dport 7340-7369 udp sport != 7340-7369 @th,72,8 3 drop"
)
ready = sh("spanclock settings set --poll-ms 2 --config c/admin.toml").returncode == 0
time.sleep(2)
ready &= sys.argv[1:] == ["control"] or sh(f"nft '{rules}'").returncode == 0
time.sleep(2)
if (
    not ready
    or sh("spanclock settings set --utc-references s2,s3 --config c/admin.toml").returncode != 0
):
    print("could not set the scene: the cut or a change of settings failed")
    sys.exit(2)
time.sleep(5)
began = Truth.now()
wrong, worst, refused = watch(clock, 10)
report = sh(
    f"spanclock utc report --log c/servers --from {began} --to {began + 8 * S} --limit-ms 20"
    " --margin-ms 1"
)
accused = "CONTRADICTION" in report.stdout
print(
    f"5 to 15 s after s1 was dismissed, reads missed UTC for {wrong:.1f} s, by up to"
    f" {worst:.1f} ms, and were refused for {refused:.1f} s; `utc report` finds"
    f" {'a' if accused else 'no'} contradiction"
)
sys.exit(1 if wrong or accused else 0)
