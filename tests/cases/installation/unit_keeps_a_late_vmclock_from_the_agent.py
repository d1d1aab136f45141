"""Right: an agent takes up a VMClock that appears after it has started, and reads are then refused
once the device announces a migration (docs/clocks.md, "VMClock" and "What is noticed").
Trigger: the agent runs in its shipped unit, under a real systemd, and the device's node is made
afterwards, as when its driver is loaded late. In the control the node is there from the start, and
only becomes readable afterwards.
The first page of /dev/mem stands in for the device, so both give the agent CAP_SYS_RAWIO."""

import sys

from booted import play_under_systemd
from emulated import give_up

NODE = "mknod -m 400 /dev/vmclock0 c 1 1"
early, late = (NODE, "") if "control" in sys.argv else ("", NODE)
# The servers answer nobody while they are stopped, so an agent that drops its time stays without.
said = play_under_systemd(f"""
put() {{ printf "$2" | dd of=/dev/mem bs=1 seek=$1 conv=notrunc 2>/dev/null || poweroff -f; }}
put 0 'VCLK\\0\\20\\0\\0\\1\\0'; put 16 a
{early}
systemctl start spanclock-agent; sleep 3
{late}
chmod 444 /dev/vmclock0; sleep 12
say watching $(grep -c 'now watching the VMClock' /agent.log)
say before "$(guest read)"
spanclock why | grep -i vmclock
kill -STOP $servers; sleep 0.3; put 16 b; sleep 0.3
say after "$(guest read)"
""", "CapabilityBoundingSet=CAP_SYS_RAWIO\nAmbientCapabilities=CAP_SYS_RAWIO")
if said["before"][0]:
    give_up("no read worked before the migration")
error, width = said["after"]
watched = "watched" if said["watching"][0] else "did not watch"
print(f"12 s after the device became readable the agent {watched} it, and a read after a migration",
      "was refused" if error else f"gave a half-width of {width} µs")
sys.exit(0 if error else 1)
