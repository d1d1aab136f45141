"""docs/guarantees.md: "Once faults end, the cluster comes back by itself"; docs/kubernetes.md runs
a chronyd beside each server.
Right: when that container is killed (out of memory, a runtime's restart), the one that the kubelet
starts in its place runs and answers. Needs helm ($HELM), chronyd ($CHRONYD) and PyYAML. `control`
stops the container with SIGTERM instead."""

import os
import shutil
import signal
import socket
import subprocess
import sys

import yaml
from sandbox import ROOT, sh

helm, chronyd = (shutil.which(os.environ.get(name.upper(), name)) for name in ("helm", "chronyd"))
if not helm or not chronyd:
    print("could not set the scene: no helm or no chronyd")
    sys.exit(2)
text = subprocess.check_output(
    [
        helm,
        "template",
        "clock",
        ROOT + "/packaging/helm/spanclock",
        "--set",
        "server.chronySources={server 127.0.1.1 iburst}",
    ],
    text=True,
)
documents = {d["kind"]: d for d in yaml.safe_load_all(text) if d}
pod = documents["StatefulSet"]["spec"]["template"]["spec"]
container = next(
    c for c in pod["containers"] + pod.get("initContainers", []) if c["name"] == "chronyd"
)
volumes = {v["name"]: v for v in pod["volumes"]}

# The pod's volumes outlive its containers. All else in a container is new: its /run, and its
# process ids.
assert sh("mkdir pod && mount -t tmpfs none pod").returncode == 0
setup, words = [
    "mount -t tmpfs none /run/c",
    "mkdir /run/c/t",
    "mount --rbind /run/t /run/c/t",
], container["command"] + container.get("args", [])
os.mkdir("/run/c")
# as in the image
open("passwd", "w").write("root:x:0:0::/:/bin/sh\n_chrony:x:100:100::/:/bin/false\n")
setup.append("mount --bind /run/t/passwd /etc/passwd")
for mount in container["volumeMounts"]:
    volume, folder = volumes[mount["name"]], f"/run/t/pod/{mount['name']}"
    os.mkdir(folder)
    for item in volume.get("configMap", {}).get("items", []):
        open(f"{folder}/{item['path']}", "w").write(documents["ConfigMap"]["data"][item["key"]])
    if mount["mountPath"].startswith("/run/"):
        inside = "/run/c" + mount["mountPath"][4:]
        setup += [f"mkdir -p {inside}", f"mount --bind {folder} {inside}"]
    else:
        words = [word.replace(mount["mountPath"], folder) for word in words]
words = [word.replace("/usr/sbin/chronyd", chronyd) for word in words]
assert "-x" in " ".join(words).split()
script = " && ".join(
    [*setup, "mount --rbind /run/c /run", 'exec unshare -U --map-user=7340 --map-group=7340 "$@"']
)


def run_container():
    return subprocess.Popen(
        ["unshare", "-mpf", "--mount-proc", "sh", "-c", script, "sh", *words],
        stderr=open("chronyd.log", "a"),
    )


def answers(seconds=5):
    with socket.socket(type=socket.SOCK_DGRAM) as s:
        s.settimeout(0.2)
        for _ in range(seconds * 5):
            # what a server asks
            s.sendto(bytes([6, 1, 0, 0, 0, 33]).ljust(104, b"\0"), ("127.0.0.1", 7323))
            try:
                return bool(s.recv(500))
            except TimeoutError:
                pass


outer = run_container()
if not answers():
    print("could not set the scene:", open("chronyd.log").read())
    sys.exit(2)
os.kill(
    int(open(f"/proc/{outer.pid}/task/{outer.pid}/children").read()),
    signal.SIGTERM if "control" in sys.argv else signal.SIGKILL,
)
outer.wait()
for restart in range(1, 6):
    outer = run_container()
    if answers(2):
        print(f"chronyd answers again, at restart {restart}")
        sys.exit(0)
    outer.wait(5)
print(
    "5 restarts of 5 failed:",
    [line for line in open("chronyd.log") if "Fatal" in line][-1].split(" ", 1)[1].strip(),
)
sys.exit(1)
