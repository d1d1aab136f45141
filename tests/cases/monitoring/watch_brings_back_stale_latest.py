"""Right: after the runbook's restore and a `recover`, the servers are the cluster, and can be
changed (docs/commands.md: "A `recover` that they need does so too").
Trigger: `status --watch` runs in another terminal. The first servers had been replaced, all disks
are lost, and the first servers come back on the file from `init`. The control has no watch."""

import shutil
import sys
import time

from world import MS, World, until, verdict

OLD, NEW = ["s1", "s2", "s3"], ["s4", "s5", "s6"]
with World() as w:
    w.init(dict.fromkeys(OLD, "east"))
    from_init = w.state("s1").read_bytes()
    w.start(*OLD)
    w.healthy()
    for old, new in zip(OLD, NEW):
        w.join(new, "east")
        w.healthy()
        if w.admin("member", "remove", old).returncode:
            sys.exit(2)
        w.power_off(old)
    w.healthy()
    if sys.argv[1:] != ["control"]:
        config = w.dir / "prod/admin.toml"
        w.argv["watch"] = [w.bin / "spanclock", "status", "--watch", "--config", config]
        w.start("watch")
        time.sleep(1)

    w.power_off(*NEW)
    for name in NEW:
        shutil.rmtree(w.state(name).parent)
    for name in OLD:
        w.state(name).write_bytes(from_init)
    w.start(*OLD)
    until(lambda: w.status().get("steerer"), 15, "the restored servers elect nobody")
    if w.admin("recover", "--yes", "--no-host-survived").returncode:
        sys.exit(2)
    resumed_by = time.monotonic() + 15  # the site's own scope first waits out any lease
    time.sleep(4)
    early = w.status()
    site = early["sites"][0]
    cluster_is_well = (
        early["steerer"]
        and early["answered"] == site["serving"] == len(OLD)
        and site["half_width_ns"] < 5 * MS
        and all(wait["why"].startswith("in the scope of site") for wait in early["waits"])
    )
    change = w.admin("settings", "set", "--poll-ms", 777, "--timeout", 3)
    while (check := w.admin("status", "--check")).returncode and time.monotonic() < resumed_by:
        time.sleep(0.2)
    verdict(
        not cluster_is_well or check.returncode or change.returncode,
        f"4 s after `recover`, cluster time is {'well' if cluster_is_well else early}, and a "
        f"change exits {change.returncode}: {change.stderr.strip()}; within 15 s `status --check` "
        f"exits {check.returncode}",
    )
