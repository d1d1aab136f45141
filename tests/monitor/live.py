"""A local cluster for the checks that need an outside tool."""

import contextlib
import json
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

# Valid as a name, and special in HTML, in a Prometheus label and in a shell.
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))
from utc_reference import reference  # noqa: E402

AWKWARD_NAME = '<b id="x">s\\4</b> $(é)'


@dataclass
class Cluster:
    program: Path
    manifest: dict[str, Any]

    def run(self, *arguments: str) -> str:
        return subprocess.run([self.program, *arguments], check=True, text=True,
                              stdout=subprocess.PIPE).stdout

    def admin(self, *arguments: str) -> Any:
        return json.loads(self.run(*arguments, "--json", "--config", self.manifest["admin_config"]))

    def with_reference(self) -> contextlib.AbstractContextManager[None]:
        return reference(self.program, Path(self.manifest["admin_config"]).parent)


def expect(holds: bool, what: str) -> None:
    if not holds:
        raise SystemExit(f"FAILED: {what}")


@contextlib.contextmanager
def running(*argv: str | Path) -> Iterator["subprocess.Popen[str]"]:
    with subprocess.Popen(argv, text=True, stdout=subprocess.PIPE) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextlib.contextmanager
def local_cluster(programs: Path) -> Iterator[tuple[Cluster, Path]]:
    """Nine servers in three sites, and a tenth with an awkward name, whose config comes too."""
    program = programs / "spanclock"
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        up = stack.enter_context(running(program, "cluster", "up", "--dir", folder,
                                         "--servers", "9", "--sites", "3", "--drift-ppm", "100"))
        expect(up.stdout is not None and up.stdout.readline().startswith("ready"), "it starts")
        cluster = Cluster(program, json.loads((folder / "cluster.json").read_text()))
        stack.callback(shutil.rmtree, cluster.manifest["runtime_dir"], ignore_errors=True)
        added = cluster.admin("member", "add", AWKWARD_NAME, "--site", "a")
        stack.enter_context(running(programs / "spanclock-server", "--config", added["config"]))
        yield cluster, Path(added["config"])
