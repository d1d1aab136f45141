"""Taking a reference off the list withdraws all that it said; with sound references listed, reads
and the log hold UTC (U5, U1, U11).
Trigger: s1, the only reference, is 50 ms off. The operator stops it, lists the sound s2 and s3 in
its place, and later starts it again. Until it hears of the change it believes itself. In the
control s1 is stopped only after the change."""

import subprocess
import sys
import time

from references import S, Truth, bring_up, miss
from sandbox import os, sh

control = sys.argv[1:] == ["control"]
Truth.error = [50_000_000, 0, 0]
clock, processes = bring_up("iburst minpoll 0 maxpoll 0", references="s1")


def settings(flags):
    if sh(f"spanclock settings set {flags} --config c/admin.toml").returncode != 0:
        print("could not set the scene: a change of settings failed")
        sys.exit(2)


settings("--poll-ms 2")  # one host that asks as often as a hundred do
accused = missed = worst = 0
for trial in range(4):
    settings("--utc-references s1")
    time.sleep(2)
    if control:
        settings("--utc-references s2,s3")
        time.sleep(1)
    processes["s1"].terminate()
    processes["s1"].wait()
    settings("--utc-references s2,s3")
    time.sleep(8)
    began, misses = Truth.now(), [0]
    processes["s1"] = subprocess.Popen(
        ["spanclock-server", "--config", "c/servers/s1/server.toml"],
        env={**os.environ, "LD_PRELOAD": "/run/t/shim.so"},
        stderr=open("s1.log", "a"),
    )
    while Truth.now() < began + 2 * S:
        misses.append(miss(clock) or 0)
        time.sleep(0.0005)
    time.sleep(2)
    report = sh(
        f"spanclock utc report --log c/servers --from {began} --to {began + 2 * S} --limit-ms 10"
        " --margin-ms 1"
    )
    print(report.stdout, sum(map(bool, misses)), "of", len(misses), "reads missed UTC")
    accused += "CONTRADICTION" in report.stdout
    missed += any(misses)
    worst = max(worst, *misses)
print(
    f"of 4 returns of the dismissed s1, {accused} left a wrong entry that fails `utc report`, and"
    f" in {missed} a host's reads missed UTC, by up to {worst:.1f} ms"
)
sys.exit(1 if accused or missed else 0)
