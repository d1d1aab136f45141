"""Right: a host is narrow again within 3 s of reaching its servers (docs/guarantees.md, "When spans
are narrow").
Trigger: agents run under `ip vrf exec`, as on a machine that reaches its servers through a VRF, and
their link is down for 3 s. One agent has synced before that, and the other starts meanwhile. The
control has the same cut, and no VRF."""

import base64
import shutil
import sys
from pathlib import Path

from emulated import GUEST_ROOT, PROGRAMS, give_up, kernels, play

release = kernels()[0].name.removeprefix("vmlinuz-")
drivers = GUEST_ROOT / f"lib/modules/{release}/kernel/drivers/net"
modules = [drivers / "veth.ko", drivers / "vrf.ko"]
ip = shutil.which("ip")
if not ip or not all(module.exists() for module in modules):
    give_up("no iproute2, or no modules for veth and vrf")
LOAD = "\n".join(
    f"base64 -d >/m.ko <<END\n{base64.encodebytes(module.read_bytes()).decode()}END\ninsmod /m.ko"
    for module in modules
)
MASTER, IN_VRF = ("", "") if "control" in sys.argv else ("master mgmt", "/bin/ip vrf exec mgmt")
CONFIG = "--config c/hosts/east/agent.toml"

# The servers have a network namespace of their own, at the far end of the link.
said = play(
    f"""{LOAD}
mount -t cgroup2 c /sys/fs/cgroup; mkdir -p /var; ln -s /run /var/run; cd /run
unshare -n sleep 1000 & far=$!; sleep 0.1
/bin/ip link add mgmt up type vrf table 10
/bin/ip link add near up {MASTER} type veth peer name far netns $far
/bin/ip address add 192.0.2.100/24 dev near
there() {{ nsenter -t $far -n "$@"; }}
there /bin/ip link set lo up; there /bin/ip link set far up
spanclock init --dir c --server s1,east,192.0.2.1:7340 --server s2,east,192.0.2.2:7350 \\
  --server s3,east,192.0.2.3:7360 >/dev/null
for n in 1 2 3; do
  there /bin/ip address add 192.0.2.$n/24 dev far
  nsenter -t $far -n spanclock-server --config c/servers/s$n/server.toml 2>s$n.log &
done
there spanclock found --config c/admin.toml >/dev/null
host() {{ {IN_VRF} spanclock-agent {CONFIG} --name $1 --page /run/$1 2>$1.log & }}
look() {{ say "$1" "$(SPANCLOCK_PAGE=/run/$2 guest read)"; }}
host running; sleep 4; look before running
there /bin/ip link set far down; host starting; sleep 3; there /bin/ip link set far up
sleep 20
look running running; look starting starting
{IN_VRF} spanclock now --remote {CONFIG} >/dev/null; say remote $?
tail *ing.log
""",
    programs=[*PROGRAMS, Path(ip)],
)
if said["before"][0] or said["remote"] != [0]:
    give_up("the servers can't be reached")
hosts = {name: said[name] for name in ("running", "starting")}
print(
    "20 s after the cut a remote read worked;",
    "; ".join(
        f"the host that was {name} "
        + ("had no time" if error else f"had a half-width of {width} µs")
        for name, (error, width) in hosts.items()
    ),
)
sys.exit(1 if any(error or width >= 5000 for error, width in hosts.values()) else 0)
