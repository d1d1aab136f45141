"""Stands in for the kubelets: runs each scheduled pod's containers under bubblewrap.

A pod gets a network namespace with an address that no earlier pod had, and the volumes, users and
probes of its manifest. /etc/hosts holds the names of the cluster's DNS, and a name server denies
all others.
"""

import base64
import contextlib
import itertools
import json
import os
import signal
import socket
import subprocess
import threading
import time
import urllib.request
import uuid
from pathlib import Path
from typing import Any

DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))
BOOT_ID = "/proc/sys/kernel/random/boot_id"


def run(*argv: str | Path, stdin: str | None = None) -> str:
    return subprocess.run(argv, input=stdin, check=True, text=True, stdout=subprocess.PIPE).stdout


def get(*what: str) -> Any:
    return json.loads(run("kubectl", "get", "-o", "json", *what))


class Pod:
    """Runs on a thread of its own, from its start until it is `deleted` and its hook ends."""

    def __init__(self, nodes: "Nodes", manifest: Any, number: int) -> None:
        self.nodes, self.manifest, self.spec = nodes, manifest, manifest["spec"]
        self.name, self.namespace = manifest["metadata"]["name"], manifest["metadata"]["namespace"]
        self.ip, self.netns = f"10.73.0.{number}", f"pod{number}"
        self.folder = nodes.folder / self.netns
        self.folder.mkdir()
        self.hosts = self.folder / "hosts"
        self.hosts.touch()
        self.boot_id = nodes.boot_id(self.spec["nodeName"])
        self.volumes = {v["name"]: self.make_volume(v) for v in self.spec.get("volumes", [])}
        self.deleted, self.stopping = threading.Event(), threading.Event()
        self.ready = False
        self.thread = threading.Thread(target=self.live, daemon=True)
        run("ip", "netns", "add", self.netns)
        run("ip", "link", "add", self.netns, "master", "pods", "up", "type", "veth",
            "peer", "name", "eth0", "netns", self.netns)
        run("ip", "-n", self.netns, "-batch", "-",
            stdin=f"link set lo up\nlink set eth0 up\naddress add {self.ip}/24 dev eth0\n")

    def make_volume(self, volume: Any) -> Path:
        group = self.spec["securityContext"].get("fsGroup", 0)
        folder: Path = self.folder / volume["name"]
        if claim := volume.get("persistentVolumeClaim"):
            name = get("pvc", "-n", self.namespace, claim["claimName"])["spec"]["volumeName"]
            volume = get("pv", name)["spec"]
            folder = self.nodes.folder / name
        if host := volume.get("hostPath"):
            folder = self.nodes.folder / self.spec["nodeName"] / host["path"].lstrip("/")
            folder.mkdir(parents=True, exist_ok=True)
            return folder
        folder.mkdir(exist_ok=True)
        if volume.get("emptyDir") == {"medium": "Memory"}:
            run("mount", "-t", "tmpfs", "none", folder)
        os.chown(folder, 0, group)
        folder.chmod(0o2775)
        for source in volume.get("projected", {}).get("sources", []):
            (kind, wanted), = source.items()
            found = run("kubectl", "get", "-o=json", kind.lower(), "-n", self.namespace,
                        wanted["name"], f"--ignore-not-found={wanted.get('optional', False)}")
            data = json.loads(found or "{}").get("data", {})
            for item in wanted.get("items") or [{"key": key, "path": key} for key in data]:
                text, file = data[item["key"]], folder / item["path"]
                file.write_bytes(base64.b64decode(text) if kind == "secret" else text.encode())
                file.chmod(volume["projected"]["defaultMode"])
        return folder

    def argv(self, container: Any, command: list[str]) -> list[str]:
        security = self.spec["securityContext"] | container["securityContext"]
        environment: dict[str, str] = {}
        for variable in container.get("env", []):
            part, field = variable["valueFrom"]["fieldRef"]["fieldPath"].split(".")
            environment[variable["name"]] = self.manifest[part][field]
        words = ["ip", "netns", "exec", self.netns, "bwrap", *self.nodes.image, "--tmpfs", "/run",
                 "--tmpfs", "/var/lib", "--dev", "/dev", "--proc", "/proc", "--unshare-ipc",
                 "--ro-bind", str(self.hosts), "/etc/hosts", "--chdir", "/", "--cap-drop", "ALL"]
        words += ["--ro-bind", str(self.boot_id), BOOT_ID,
                  "--ro-bind", str(self.nodes.folder / "resolv.conf"), "/etc/resolv.conf"]
        for capability in ["SETUID", "SETGID", *security["capabilities"].get("add", [])]:
            words += ["--cap-add", f"CAP_{capability}"]
        for mount in container.get("volumeMounts", []):
            words += ["--ro-bind" if mount.get("readOnly") else "--bind",
                      str(self.volumes[mount["name"]]), mount["mountPath"]]
        for path in ("/run", "/var/lib"):
            words += ["--remount-ro", path]
        words += ["setpriv", f"--reuid={security['runAsUser']}", "--clear-groups",
                  f"--regid={security['runAsGroup']}"]
        words += ["env", *(f"{name}={value}" for name, value in environment.items())]
        for name, value in environment.items():
            command = [word.replace(f"$({name})", value) for word in command]
        return words + command

    def execute(self, *command: str) -> "subprocess.CompletedProcess[str]":
        return subprocess.run(self.argv(self.spec["containers"][0], list(command)), text=True,
                              capture_output=True)

    def passes(self, probe: str) -> bool:
        container = self.spec["containers"][0]
        if probe not in container:
            return True
        if command := container[probe].get("exec"):
            return self.execute(*command["command"]).returncode == 0
        http = container[probe]["httpGet"]
        port = next(p["containerPort"] for p in container["ports"] if p["name"] == http["port"])
        try:
            DIRECT.open(f"http://{self.ip}:{port}{http['path']}", timeout=1).close()
        except OSError:
            return False
        return True

    def report(self, phase: str, ready: bool) -> None:
        self.ready = ready
        now = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        status = {"phase": phase, "podIP": self.ip, "podIPs": [{"ip": self.ip}], "conditions": [
            {"type": "Ready", "status": str(ready), "lastTransitionTime": now}]}
        run("kubectl", "patch", "pod", "-n", self.namespace, self.name, "--subresource=status",
            "--patch", json.dumps({"status": status}))

    def start(self, container: Any, command: list[str]) -> "subprocess.Popen[bytes]":
        with open(self.folder / "log", "ab") as log:
            return subprocess.Popen(self.argv(container, command), stdout=log, stderr=log,
                                    start_new_session=True)

    def run_to_its_end(self, container: Any, probed: bool) -> int:
        process = self.start(container, container["command"])
        was_ready, hook = False, None
        while process.poll() is None:
            if self.deleted.is_set() and not hook:
                pre_stop = container.get("lifecycle", {}).get("preStop", {}).get("exec")
                hook = self.start(container, pre_stop["command"] if pre_stop else ["true"])
            if self.stopping.wait(0.5) or (hook and hook.poll() is not None):
                os.killpg(process.pid, signal.SIGTERM)
                process.wait()
            elif probed and (ready := self.passes("readinessProbe")) != was_ready:
                self.report("Running", was_ready := ready)
        if hook and hook.poll() is None:
            os.killpg(hook.pid, signal.SIGKILL)
        return process.returncode

    def live(self) -> None:
        self.report("Running", False)
        for container in self.spec.get("initContainers") or []:
            if self.run_to_its_end(container, probed=False) != 0:
                return
        while True:
            code = self.run_to_its_end(self.spec["containers"][0], probed=True)
            if code == 0 and self.spec["restartPolicy"] != "Always":
                return self.report("Succeeded", False)
            if self.deleted.is_set() or self.stopping.wait(1):
                return None

    def stop(self) -> None:
        self.stopping.set()
        self.thread.join()
        run("ip", "link", "delete", self.netns)


class Nodes:
    """`image` is bubblewrap's arguments for the root file system."""

    def __init__(self, folder: Path, image: list[str]) -> None:
        self.folder, self.image = folder, image
        self.pods: dict[str, Pod] = {}  # by uid
        self.numbers = itertools.count(2)
        run("ip", "-batch", "-", stdin="link set lo up\nlink add pods up type bridge\n"
                                       "address add 10.73.0.1/24 dev pods\n")
        # As a container with a boot id of its own, this process can read every node's page.
        run("mount", "--bind", self.boot_id("outside"), BOOT_ID)
        self.dns_works = True
        (folder / "resolv.conf").write_text("nameserver 10.73.0.1\n")
        threading.Thread(target=self.deny_names, daemon=True).start()

    def deny_names(self) -> None:
        no_such_name, server_failure = b"\x85\x83", b"\x81\x82"
        with socket.socket(type=socket.SOCK_DGRAM) as server:
            server.bind(("10.73.0.1", 53))
            while True:
                query, asker = server.recvfrom(512)
                flags = no_such_name if self.dns_works else server_failure
                with contextlib.suppress(OSError):  # the pod may have gone
                    server.sendto(query[:2] + flags + query[4:], asker)

    def boot_id(self, node: str) -> Path:
        """Each node has its own, since servers count the agents of one machine as one host."""
        file = self.folder / f"{node}.boot_id"
        if not file.exists():
            file.write_text(f"{uuid.uuid4()}\n")
        return file

    def pod(self, name: str) -> Pod:
        return next(pod for pod in self.pods.values() if pod.name == name)

    def publish_names(self) -> None:
        lines = []
        for service in get("services", "-A")["items"] if self.dns_works else []:
            domain = "{name}.{namespace}.svc.cluster.local".format(**service["metadata"])
            selector = service["spec"].get("selector", {"selects": "nothing"}).items()
            for pod in self.pods.values():
                listed = service["spec"].get("publishNotReadyAddresses") or (
                    pod.ready and not pod.deleted.is_set())
                if listed and selector <= pod.manifest["metadata"].get("labels", {}).items():
                    if pod.spec.get("subdomain") == service["metadata"]["name"]:
                        lines.append(f"{pod.ip} {pod.spec['hostname']}.{domain}\n")
                    lines.append(f"{pod.ip} {domain}\n")
        for pod in self.pods.values():
            with open(pod.hosts, "r+") as file:  # never empty, not even for a moment
                file.write("".join(lines))
                file.truncate()

    def step(self) -> None:
        """Starts the pods that have been scheduled, and ends those that are being deleted."""
        started = []
        manifests = get("pods", "-A")["items"]
        # A finished pod is deleted with no grace period, so it is never seen on its way out.
        for uid in self.pods.keys() - {manifest["metadata"]["uid"] for manifest in manifests}:
            self.pods.pop(uid).stop()
        for manifest in manifests:
            facts = manifest["metadata"]
            if "deletionTimestamp" in facts:
                if pod := self.pods.get(facts["uid"]):
                    pod.deleted.set()
                    if pod.thread.is_alive():
                        continue
                    self.pods.pop(facts["uid"]).stop()
                path = "/api/v1/namespaces/{namespace}/pods/{name}".format(**facts)
                # A Job's finished pod may have gone by itself. Any other is tried again.
                subprocess.run(["kubectl", "delete", "--raw", f"{path}?gracePeriodSeconds=0"],
                               capture_output=True)
            elif "nodeName" in manifest["spec"] and facts["uid"] not in self.pods:
                started.append(Pod(self, manifest, next(self.numbers)))
                self.pods[facts["uid"]] = started[-1]
        self.publish_names()
        for pod in started:
            pod.thread.start()
