"""A Spanclock cluster and PostgreSQL servers in temporary folders, for the example and the tests.

Everything that is started here is stopped and removed by the ExitStack that it is given.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from contextlib import ExitStack
from pathlib import Path
from typing import Any, Callable

import psycopg

BUILD = Path(__file__).resolve().parents[2] / "build"
Connection = psycopg.Connection[tuple[Any, ...]]


def wait_until(done: Callable[[], object], what: str) -> None:
    deadline = time.monotonic() + 60
    while not done():
        if time.monotonic() > deadline:
            raise TimeoutError(f"gave up waiting for {what}")
        time.sleep(0.01)


def value(connection: Connection, statement: str, *parameters: object) -> Any:
    """The first cell of a statement's result."""
    return connection.execute(statement, parameters or None).fetchall()[0][0]


def open_folder(cleanup: ExitStack) -> Path:
    """A temporary folder that the user postgres can read."""
    folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
    folder.chmod(0o755)
    return folder


class Cluster:
    def __init__(self, cleanup: ExitStack, build: Path, *options: str) -> None:
        self.program = build.resolve() / "bin/spanclock"
        folder = open_folder(cleanup) / "cluster"
        self.up = cleanup.enter_context(subprocess.Popen(
            [self.program, "cluster", "up", "--dir", folder, *options],
            stdout=subprocess.PIPE, text=True))
        cleanup.callback(self.up.terminate)
        if not any(line.startswith("ready") for line in self.up.stdout or []):
            sys.exit("The cluster did not start.")
        self.nodes = json.loads((folder / "cluster.json").read_text())
        self.pages = [Path(host["page"]) for host in self.nodes["hosts"]]
        cleanup.callback(self.remove)

    def remove(self) -> None:
        self.up.terminate()
        self.up.wait()
        shutil.rmtree(self.pages[0].parent)  # in memory, where it outlives the cluster

    def await_scope(self, page: Path, scope: str) -> None:
        subprocess.run([self.program, "wait", "--ready", "--page", page, "--scope", scope],
                       stdout=subprocess.DEVNULL, check=True)

    def steerer(self) -> Any:
        status = subprocess.run(
            [self.program, "status", "--config", self.nodes["admin_config"], "--json"],
            stdout=subprocess.PIPE, check=False)
        return json.loads(status.stdout)["steerer"]

    def kill(self, name: str) -> None:
        os.kill(next(s["pid"] for s in self.nodes["servers"] if s["name"] == name), signal.SIGKILL)


def run_lab(cleanup: ExitStack, build: Path, scenario: Path, scopes: dict[str, str]) -> list[Path]:
    """Runs a cluster with distance in it. Returns these hosts' pages, each ready in its scope."""
    kept = open_folder(cleanup) / "lab"
    lab = cleanup.enter_context(subprocess.Popen(
        [build / "bin/spanclock-lab", "run", scenario, "--quiet", "--keep", kept],
        stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    cleanup.callback(lab.terminate)
    wait_until((kept / "logs/h1.log").exists, "the lab")
    server = tomllib.loads((kept / "cluster/servers/s1/server.toml").read_text())
    memory = Path(server["testing"]["software_clock"]).parent
    memory.chmod(0o755)
    for host, scope in scopes.items():
        subprocess.run([build / "bin/spanclock", "wait", "--ready", "--scope", scope, "--page",
                        memory / "pages" / host], check=True, stdout=subprocess.DEVNULL)
    return [memory / "pages" / host for host in scopes]


def pg_config(option: str) -> Path:
    return Path(subprocess.check_output(["pg_config", option], text=True).strip())


def install_extension(cleanup: ExitStack, build: Path) -> Path:
    """Installs it into a private copy of PostgreSQL, and returns that copy's server program."""
    root = open_folder(cleanup)

    def in_root(path: Path) -> Path:
        return root / path.relative_to("/")

    for folder in pg_config("--sharedir"), pg_config("--pkglibdir"):
        shutil.copytree(folder, in_root(folder), copy_function=os.symlink,
                        ignore=shutil.ignore_patterns("spanclock*", "bitcode", "man"))
    # The server finds those folders from where it is itself, so it can't be a link.
    server = pg_config("--bindir") / "postgres"
    in_root(server).parent.mkdir()
    shutil.copy(server, in_root(server))
    subprocess.run(["cmake", "--install", build, "--component", "postgres"], check=True,
                   env={**os.environ, "DESTDIR": str(root)}, stdout=subprocess.DEVNULL)
    return in_root(server)


class Postgres:
    """A server on the host with this page, reached only through a socket in its folder."""

    def __init__(self, cleanup: ExitStack, program: Path, page: Path, *settings: str,
                 standby_of: "Postgres | None" = None) -> None:
        self.program = program
        self.folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        self.owner: dict[str, Any] = {"cwd": self.folder, "stdout": subprocess.DEVNULL}
        if os.geteuid() == 0:  # PostgreSQL refuses to run as root
            shutil.chown(self.folder, "postgres")
            self.owner.update(user="postgres", group="postgres", extra_groups=[])
        program_name, *options = (
            ["pg_basebackup", "-R", "-c", "fast", "-d", standby_of.conninfo()] if standby_of else
            ["initdb", "--no-locale", "-E", "UTF8", "-A", "trust", "-U", "bank"])
        subprocess.run([pg_config("--bindir") / program_name, *options, "--no-sync",
                        "-D", self.folder], check=True, **self.owner)
        (self.folder / ".s.PGSQL.5432.lock").unlink(missing_ok=True)  # the primary's, copied
        with open(self.folder / "postgresql.conf", "a") as file:
            print(f"spanclock.page = '{page}'", "max_prepared_transactions = 20",
                  "listen_addresses = ''", f"unix_socket_directories = '{self.folder}'",
                  "port = 5432", "log_min_messages = panic", *settings, sep="\n", file=file)
        self.start()
        cleanup.callback(self.crash)

    def conninfo(self, database: str = "postgres", user: str = "bank") -> str:
        return f"host={self.folder} port=5432 user={user} dbname={database}"

    def connect(self, database: str = "postgres", user: str = "bank") -> Connection:
        return psycopg.connect(self.conninfo(database, user), autocommit=True)

    def start(self) -> None:
        self.process = subprocess.Popen([self.program, "-D", self.folder], **self.owner)
        self.wait_ready()

    def wait_ready(self) -> None:
        ready = [str(pg_config("--bindir") / "pg_isready"), "-q", "-d", self.conninfo()]
        wait_until(lambda: subprocess.call(ready) == 0, "PostgreSQL")

    def crash(self) -> None:
        """Stops it at once, with no checkpoint."""
        self.process.send_signal(signal.SIGQUIT)
        self.process.wait()
