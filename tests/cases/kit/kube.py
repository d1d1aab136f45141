"""The chart on a real control plane, with the stand-in kubelets of tests/kubernetes, in namespaces
of its own. Needs root, and helm, kubectl, etcd, kube-apiserver, kube-controller-manager and
kube-scheduler on the PATH."""
import ctypes
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

if not all(
    map(
        shutil.which,
        (
            "helm",
            "kubectl",
            "etcd",
            "kube-apiserver",
            "kube-controller-manager",
            "kube-scheduler",
            "bwrap",
        ),
    )
):
    print("could not set the scene: Kubernetes' programs are not on the PATH")
    sys.exit(2)
if os.getpid() != 1:
    os.execvp(
        "unshare",
        [
            "unshare",
            "--net",
            "--mount",
            "--pid",
            "--fork",
            "--mount-proc",
            "--kill-child",
            sys.executable,
            "-B",
            "-u",
            *sys.argv,
        ],
    )
ROOT = Path.cwd()
sys.path.insert(0, str(ROOT / "tests/kubernetes"))
import check_chart  # noqa: E402
from nodes import Nodes, get, run  # noqa: E402

CHART, BIN = str(ROOT / "packaging/helm/spanclock"), ROOT / "build/bin"
LIB = ctypes.CDLL(str(ROOT / "build/lib/libspanclock.so"))
T0 = time.monotonic()


def say(*words):
    print(f"{time.monotonic() - T0:5.1f} s ", *words, flush=True)


def finish(code, line):
    print(line, flush=True)
    os._exit(code)  # everything else ends with this namespace


sys.excepthook = lambda kind, error, trace: (
    sys.__excepthook__(kind, error, trace),
    finish(2, f"could not set the scene: {error}"),
)


def sh(command):
    return subprocess.run(
        command,
        shell=True,
        text=True,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        stdin=subprocess.DEVNULL,
    )


class Kube:
    def __init__(self, zones, *api_server_flags):
        os.environ["PATH"] = f"{BIN}:/usr/sbin:{os.environ['PATH']}"
        run("mount", "-t", "tmpfs", "none", "/run")
        os.environ["HOME"] = folder = tempfile.mkdtemp(dir="/run")
        self.nodes, self.handles = Nodes(Path(folder), check_chart.image_of(BIN, "")), {}
        os.chdir(folder)
        check_chart.ZONES = zones
        check_chart.start_control_plane(*api_server_flags)

    def wait(self, holds, seconds, what=None):
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            self.nodes.step()
            if holds():
                return True
            time.sleep(0.3)
        if what:
            print(sh("kubectl get pods -A; tail -n 5 pod*/log").stdout)
            finish(2, "could not set the scene: " + what)

    def install(self, sites, flags="--set found=true", init=""):
        """As in docs/kubernetes.md. `sites` maps each name to its count of servers."""
        names = [(f"clock-{site}-{n}", site) for site, count in sites.items() for n in range(count)]
        values = [
            {"name": s, "servers": n, "nodeSelector": {"topology.kubernetes.io/zone": s + "-1"}}
            for s, n in sites.items()
        ]
        Path("values.yaml").write_text(
            json.dumps({"sites": values, "readerNamespaces": ["ledger"]})
        )
        run(
            "spanclock",
            "init",
            "--dir",
            "prod",
            *init.split(),
            *(f"--server={name},{site},127.0.0.{n + 1}" for n, (name, site) in enumerate(names)),
        )
        run("kubectl", "create", "namespace", "spanclock")
        self.first, self.sites = names[0][0], sites
        self.secrets()
        self.helm(f"install clock {CHART} -f values.yaml {flags}")

    def secrets(self):
        first = f"prod/servers/{self.first}"
        hosts = " ".join(f"--from-file={s}=prod/hosts/{s}/host.keys" for s in self.sites)
        for words in (
            (
                f"clock-servers --from-file=prod/admin.keys --from-file={first}/server.keys"
                f" --from-file={first}/data/state"
            ),
            f"clock-hosts {hosts}",
        ):
            run(
                "bash",
                "-ec",
                (
                    f"kubectl -n spanclock create secret generic {words} --dry-run=client -o yaml |"
                    " kubectl apply -f -"
                ),
            )

    def helm(self, words, must=True):
        """The kubelets go on working during an install, which may wait for a hook's pod."""
        with ThreadPoolExecutor() as pool:
            running = pool.submit(sh, f"helm -n spanclock {words}")
            while words.startswith("install") and wait([running], timeout=1).not_done:
                self.nodes.step()
        done = running.result()
        assert done.returncode == 0 or not must, done.stdout
        return done

    def pods(self):
        """Each pod's name: its uid, and whether it is ready."""
        return {
            p["metadata"]["name"]: (
                p["metadata"]["uid"],
                "deletionTimestamp" not in p["metadata"]
                and any(
                    c["type"] == "Ready" and c["status"] == "True"
                    for c in p["status"].get("conditions", [])
                ),
            )
            for p in get("pods", "-n", "spanclock")["items"]
        }

    def rolled_out(self):
        def done(w):
            s = w["status"]
            wanted = w["spec"].get("replicas", s.get("desiredNumberScheduled"))
            return s.get("observedGeneration") == w["metadata"]["generation"] and all(
                s.get(a, s.get(b, 0)) == wanted
                for a, b in (
                    ("updatedReplicas", "updatedNumberScheduled"),
                    ("readyReplicas", "numberReady"),
                )
            )

        return all(map(done, get("statefulsets,daemonsets", "-n", "spanclock")["items"]))

    def admin(self, *words, pod=None):
        return self.nodes.pod(pod or self.first).execute("spanclock", *map(str, words))

    def healthy(self):
        self.wait(
            lambda: self.rolled_out()
            and self.admin("status", "--check", "--timeout=2").returncode == 0,
            90,
            "no healthy cluster",
        )

    def now(self, node, folder="run/spanclock"):
        """A read of that node's page: (earliest, latest), or None."""
        page, span = f"{self.nodes.folder}/{node}/{folder}/page", (ctypes.c_int64 * 2)()
        handle = ctypes.c_void_p()
        if LIB.spanclock_open(page.encode(), ctypes.byref(handle)) != 0:
            return None
        code = LIB.spanclock_now(handle, span)
        LIB.spanclock_close(handle)
        return (span[0], span[1]) if code == 0 else None

    def application(self, name, node):
        """Makes the pod of docs/kubernetes.md, and says whether it starts within 20 s."""
        pod = json.loads(
            run(
                "kubectl",
                "create",
                "--dry-run=client",
                "-o",
                "json",
                "-f",
                "-",
                stdin=check_chart.blocks("yaml")[1],
            )
        )
        pod["spec"]["containers"][0]["command"] = ["sleep", "infinity"]
        check_chart.create(
            "Pod",
            {"name": name, "namespace": "ledger"},
            spec=pod["spec"] | {"nodeSelector": {"kubernetes.io/hostname": node}},
        )
        return self.wait(lambda: any(p.name == name for p in self.nodes.pods.values()), 20)
