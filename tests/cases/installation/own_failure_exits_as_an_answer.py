"""Right: a command that can't do its work says so, and exits 2; or 3, if it has made a change (O2).
It gives no code that is an answer, and neither hangs nor dies of a signal.
Triggers: an output that is full, closed or too large; too little memory; and empty values, as from
a shell variable that is not set. The control runs the same commands without them."""

import os
import resource
import subprocess
import sys

from local import BIN, cluster, verdict
from trades import trades

CONTROL = "control" in sys.argv


def full_disk():
    os.dup2(os.open("/dev/full", os.O_WRONLY), 1)


def closed_pipe():
    reader, writer = os.pipe()
    os.close(reader)
    os.dup2(writer, 1)


def closed_output():
    os.close(1)


def limit_on_files():
    os.dup2(os.open(folder / "output", os.O_WRONLY | os.O_CREAT), 1)
    os.lseek(1, 1 << 20, os.SEEK_SET)
    resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))


def little_memory():
    resource.setrlimit(resource.RLIMIT_AS, (300 << 20, 300 << 20))


def no_room_for_files():
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0))


def expect(code, words, fault=None, answer=0):
    done = subprocess.run(
        ["timeout", "20", BIN / "spanclock", *words],
        preexec_fn=None if CONTROL else fault,
        input=open(ledger).read(),
        capture_output=True,
        text=True,
    )
    if done.returncode != (answer if CONTROL else code) or not (CONTROL or done.stderr):
        wrong.append(f"{words} with {fault and fault.__name__}: {done.returncode} {done.stderr}")


wrong = []
with cluster() as (folder, nodes), trades() as ledger:
    page = os.environ["SPANCLOCK_PAGE"] = nodes["hosts"][0]["page"]
    os.environ["SPANCLOCK_ADMIN_CONFIG"] = nodes["admin_config"]
    for number, fault in enumerate((full_disk, closed_pipe, closed_output, limit_on_files)):
        watch = ["status"] if CONTROL else ["status", "--watch"]
        for words in ["order", ledger], ["now"], ["member", "list"], ["--help"], watch:
            expect(2, words, fault)
        expect(3, ["settings", "set", "--host-site", f"far{number}"], fault)
        expect(2, ["order", ledger, "--pair", "t2", "t1"], fault, answer=1)
    servers = [f"--server=s{n},east,127.0.0.{n}" for n in (1, 2, 3)]
    expect(2, ["init", "--dir", folder / "new", *servers], no_room_for_files)
    expect(2, ["order", "--threads", "2", "--memory-mib", "2000"], little_memory)
    options = {"latest_ns": ["order", ledger, "--stamp-field"], page: ["now", "--page"]}
    for value, words in options.items():
        value *= CONTROL
        expect(2, [*words, value])
        expect(2, [*words[:-1], f"{words[-1]}={value}", "--json"])
verdict(wrong, "\n".join(wrong) or "every command gave the right code")
