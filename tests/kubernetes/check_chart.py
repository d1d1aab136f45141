#!/usr/bin/env python3
"""Installs the Helm chart as docs/kubernetes.md says, and runs its pods through a rolling upgrade.

The API server, the controllers and the scheduler are real, and nodes.py plays the kubelets. It
needs root, and runs in namespaces of its own, so that it reaches nothing and leaves nothing.

Usage: check_chart.py TOOLS_FOLDER PROGRAMS_FOLDER [IMAGE_ROOT]
"""

import json
import os
import re
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from nodes import Nodes, get, run

ROOT = Path(__file__).resolve().parents[2]
CHART = ROOT / "packaging/helm/spanclock"
LEAP_LIST = Path("/usr/share/zoneinfo/leap-seconds.list")
ZONES = {f"node{n}": "east-1" if n <= 4 else "west-1" for n in range(1, 8)}


def expect(holds: bool, what: str) -> None:
    if not holds:
        raise SystemExit(f"FAILED: {what}")


def succeeds(*argv: str | Path) -> bool:
    return subprocess.run(argv, capture_output=True).returncode == 0


def create(kind: str, metadata: Any, **fields: Any) -> None:
    manifest = {"apiVersion": "v1", "kind": kind, "metadata": metadata, **fields}
    run("kubectl", "create", "-f", "-", stdin=json.dumps(manifest))


def start_control_plane(*api_server_flags: str) -> None:
    def start(*argv: str) -> None:
        subprocess.Popen(argv, stderr=open(f"{argv[0]}.log", "wb"), stdout=subprocess.DEVNULL)

    run("openssl", "genrsa", "-out", "accounts.key", "2048")
    Path("tokens").write_text("test,admin,admin,system:masters\n")
    start("etcd", "--data-dir=etcd", "--unsafe-no-fsync")
    start("kube-apiserver", "--etcd-servers=http://127.0.0.1:2379", "--cert-dir=certs",
          "--advertise-address=10.73.0.1", "--service-cluster-ip-range=10.74.0.0/24",
          "--token-auth-file=tokens", "--service-account-issuer=test",
          "--service-account-key-file=accounts.key",
          "--service-account-signing-key-file=accounts.key",
          "--disable-admission-plugins=TaintNodesByCondition,ServiceAccount", *api_server_flags)
    os.environ["KUBECONFIG"] = config = os.path.abspath("kubeconfig")
    for words in ("set-cluster c --server=https://127.0.0.1:6443 --insecure-skip-tls-verify",
                  "set-credentials u --token=test", "set-context x --cluster=c --user=u",
                  "use-context x"):
        run("kubectl", "config", *words.split())
    deadline = time.monotonic() + 120
    while not succeeds("kubectl", "get", "--raw=/readyz"):
        expect(time.monotonic() < deadline, "the API server starts")
        time.sleep(0.5)
    shared = (f"--kubeconfig={config}", "--leader-elect=false", "--secure-port=0")
    start("kube-controller-manager", *shared, "--controllers=*,-nodelifecycle")
    start("kube-scheduler", *shared)
    room = {"cpu": "8", "memory": "8Gi", "pods": "50"}
    for node, zone in ZONES.items():
        labels = {"kubernetes.io/hostname": node, "topology.kubernetes.io/zone": zone}
        create("Node", {"name": node, "labels": labels}, status={"allocatable": room})
        create("PersistentVolume", {"name": f"disk-of-{node}"},
               spec={"accessModes": ["ReadWriteOnce"], "capacity": {"storage": "1Gi"},
                     "nfs": {"server": "unused", "path": "/"}})
    create("Namespace", {"name": "ledger",
                         "labels": {"pod-security.kubernetes.io/enforce": "restricted"}})


def blocks(language: str) -> list[str]:
    return re.findall(f"```{language}\n(.*?)```", (ROOT / "docs/kubernetes.md").read_text(), re.S)


def check_values_reach_pods() -> None:
    """A change of a value replaces the pods that read it, and no others."""
    def pods(*values: str) -> dict[str, Any]:
        listed = run("kubectl", "create", "--dry-run=server", "-o", "jsonpath={@}{'\\n'}", "-f-",
                     stdin=run("helm", "template", "other", CHART, "-f", "-", *values, stdin=base))
        made = map(json.loads, listed.splitlines())
        return {m["kind"]: m["spec"]["template"] for m in made if m["kind"].endswith("Set")}

    base = "server: {chronySources: [server old.test]}"
    before = pods()
    for value, replaced in (("--set=server.chronySources={server new.test}", {"StatefulSet"}),
                            ("--set=server.http=[::]:7342", {"StatefulSet"}),
                            ("--set=server.leapList=none", {"StatefulSet"}),
                            (f"--set-file=server.leapList={LEAP_LIST}", {"StatefulSet"}),
                            ("--set=clusterDomain=other.test", {"StatefulSet", "DaemonSet"}),
                            ("--set=sites[0].name=main,sites[0].servers=4", set())):
        changed = {kind for kind, pod in pods(value).items() if pod != before[kind]}
        expect(changed == replaced, f"{value} replaces the pods of {replaced}, not of {changed}")
    expect(not succeeds("helm", "template", CHART, f"--set=server.leapList={LEAP_LIST}"),
           "a path is no list")


class Check:
    def __init__(self, nodes: Nodes) -> None:
        self.nodes = nodes
        self.reads: list[tuple[int, int] | str] = []
        self.over = threading.Event()

    def until(self, what: str, holds: Callable[[], bool]) -> None:
        start = time.monotonic()
        while not holds():
            expect(time.monotonic() < start + 300, what)
            self.nodes.step()
            time.sleep(0.3)
        print(f"{time.monotonic() - start:5.1f} s  {what}", flush=True)

    def await_rollout(self) -> None:
        def done(workload: Any) -> bool:
            status = workload["status"]
            wanted = workload["spec"].get("replicas", status.get("desiredNumberScheduled"))
            seen: bool = status.get("observedGeneration") == workload["metadata"]["generation"]
            return seen and all(
                status.get(server, status.get(agent)) == wanted
                for server, agent in (("updatedReplicas", "updatedNumberScheduled"),
                                      ("readyReplicas", "numberReady")))

        self.until("every pod is new and ready", lambda: all(
            map(done, get("statefulsets,daemonsets", "-n", "spanclock")["items"])))
        self.until("status --check passes", lambda: self.admin("status", "--check").returncode == 0)

    def admin(self, *words: str) -> "subprocess.CompletedProcess[str]":
        return self.nodes.pod("clock-east-0").execute("spanclock", *words)

    def read_in_turn(self) -> None:
        pods = [self.nodes.pod(f"app-{node}") for node in ("node1", "node7")]
        while not self.over.wait(0.05):
            done = pods[len(self.reads) % 2].execute("spanclock", "wait", "--timeout=1", "--json")
            span = json.loads(done.stdout) if done.returncode == 0 else None
            self.reads.append((span["earliest_ns"], span["latest_ns"]) if span else done.stderr)

    def install(self) -> None:
        values, application = blocks("yaml")
        Path("values.yaml").write_text(values)
        Path("packaging").symlink_to(ROOT / "packaging")
        expect(not succeeds("helm", "template", CHART, "--set=fuond=true"), "a typo is refused")
        version = run("spanclock", "--version").split()[1]
        expect(f"appVersion: {version}\n" in (CHART / "Chart.yaml").read_text(), "versions match")
        run("bash", "-ec", blocks("sh")[1])
        with_utc = run("helm", "template", "utc", CHART, "--set=server.chronySources={local}")
        expect("name: chronyd" in with_utc, "sources of UTC bring a chronyd")
        run("kubectl", "create", "--dry-run=server", "-f", "-", stdin=with_utc)
        self.await_rollout()
        self.until("the founding job ends", lambda: bool(
            get("job", "-n", "spanclock", "clock-found")["status"].get("succeeded")))
        hosts = json.loads(self.admin("hosts", "--all", "--json").stdout)["hosts"]
        expect({h["name"]: h["site"] + "-1" for h in hosts} == ZONES, f"each node is in {hosts}")
        expect(all(pod.passes("livenessProbe") for pod in self.nodes.pods.values()), "all are live")

        pod = json.loads(run("kubectl", "create", "--dry-run=client", "-o", "json", "-f", "-",
                             stdin=application))
        pod["spec"]["containers"][0]["command"] = ["sleep", "infinity"]
        for node in ("node1", "node7"):
            create("Pod", {"name": f"app-{node}", "namespace": "ledger"},
                   spec=pod["spec"] | {"nodeSelector": {"kubernetes.io/hostname": node}})
        self.until("restricted pods start",
                   lambda: [p.namespace for p in self.nodes.pods.values()].count("ledger") == 2)

    def upgrade(self) -> None:
        """Every server and agent moves to a new address, and one more server joins."""
        annotate = "kubectl", "-n", "spanclock", "annotate", "configmap", "clock"
        run(*annotate, "spanclock/founds-once-")
        refused = subprocess.run(["helm", "upgrade", "clock", CHART, "-n", "spanclock",
                                  "--reuse-values"], text=True, capture_output=True)
        expect("the chart of 0.4.0 first" in refused.stderr, "no older chart is upgraded")
        run(*annotate, "spanclock/founds-once=true")

        reader = threading.Thread(target=self.read_in_turn, daemon=True)
        reader.start()
        old = {uid for uid, pod in self.nodes.pods.items() if "found" not in pod.name}
        run("helm", "upgrade", "clock", CHART, "-n", "spanclock", "--reuse-values",
            "--set=image.tag=next", f"--set-file=server.leapList={LEAP_LIST}")
        self.await_rollout()
        script = "cd /etc/spanclock && sed -n 's/^leap_list = //p' clock-east-0.toml | xargs cat"
        named = self.nodes.pod("clock-east-0").execute("sh", "-c", script)
        expect(named.stdout == LEAP_LIST.read_text(), "a server has the new list of leap seconds")
        expect(len(old & self.nodes.pods.keys()) == 2, "only the applications' pods have stayed")
        values = Path("values.yaml")
        values.write_text(values.read_text().replace("servers: 3", "servers: 4", 1))
        run("helm", "upgrade", "clock", CHART, "-n", "spanclock", "--reuse-values", "-f", values)
        joining = blocks("sh")[2].replace("\\\n", "").split(" -- spanclock ")[1].split()
        self.until("a server joins", lambda: self.admin(*joining, "--timeout=2").returncode == 0)
        self.await_rollout()
        self.over.set()
        reader.join()

        spans = [read for read in self.reads if isinstance(read, tuple)]
        expect(len(spans) == len(self.reads) > 20, f"no read fails: {set(self.reads) - set(spans)}")
        expect(all(a[1] < b[1] for a, b in zip(spans, spans[1:])), "stamps rise after commit wait")
        members = json.loads(self.admin("status", "--json").stdout)["members"]
        expect(len(members) == 7, "there are seven servers")
        expect(all(m["address"] == self.nodes.pod(m["name"]).ip + ":7340" for m in members),
               "the roster has followed the pods")
        print(f"The chart ran {len(spans)} commit waits through an upgrade; the widest half-width "
              f"was {max(b - a for a, b in spans) / 2e6:.2f} ms")


def image_of(programs: Path, root: str) -> list[str]:
    """With no image, this machine's files and the built programs."""
    words = ["--tmpfs", "/", "--ro-bind", f"{root}/usr", "/usr", "--dir", "/var", "--dir", "/etc"]
    for link in ("bin", "sbin", "lib", "lib64"):
        words += ["--symlink", f"usr/{link}", f"/{link}"]
    for file in ("ld.so.cache", "nsswitch.conf", "host.conf"):
        words += ["--ro-bind", f"{root}/etc/{file}", f"/etc/{file}"]
    words += ["--setenv", "PATH", "/usr/local/bin:/usr/bin"]
    return words if root else words + ["--ro-bind", str(programs), "/usr/local/bin"]


def main(tools: str, programs: str, root: str = "") -> None:
    built = Path(programs).resolve()
    os.environ["PATH"] = f"{Path(tools).resolve()}:{built}:/usr/sbin:{os.environ['PATH']}"
    run("mount", "-t", "tmpfs", "none", "/run")
    os.environ["HOME"] = folder = tempfile.mkdtemp(dir="/run")
    nodes = Nodes(Path(folder), image_of(built, root and os.path.abspath(root)))
    os.chdir(folder)
    try:
        start_control_plane()
        check_values_reach_pods()
        check = Check(nodes)
        check.install()
        check.upgrade()
    except BaseException:
        subprocess.run("kubectl get pods -A; tail -n 12 pod*/log", shell=True)
        raise


if __name__ == "__main__":
    if os.getpid() != 1:
        os.execvp("unshare", ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc",
                              "--kill-child", sys.executable, *sys.argv])
    main(*sys.argv[1:])
