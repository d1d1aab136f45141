"""Right: after a change has exited 0 (O8), `settings show` gives it, or fails or warns as
`member list` does. Servers that lack the change in admin.toml.latest are not accepted (O43).
Trigger: one server is cut off during the change, and is then the only one that the same operator
reaches. In the control it is cut off only after the change."""
import sys
import time

from world import World, until, verdict

control = sys.argv[1:] == ["control"]
with World(relayed=True) as w:
    w.init(dict.fromkeys(["s1", "s2", "s3"], "a"))
    w.start("s1", "s2", "s3")
    w.healthy()
    if not control:
        w.cut(["s3"], ["s1", "s2"])
    words = ("settings", "set", "--unmasked-site", "a")
    until(lambda: w.admin(*words).returncode == 0, 10, "no change")
    time.sleep(1)
    w.status()  # notes the change in admin.toml.latest
    w.cut(["s3", "outside"], ["s1", "s2"])
    time.sleep(3)
    shown = w.admin("settings", "show")
    current = "unmasked_site" in shown.stdout
    verdict(
        not (current or shown.returncode or shown.stderr),
        (
            f"it exits {shown.returncode}, {'with' if current else 'without'} the change;"
            f" stderr: {shown.stderr!r}"
        ),
    )
