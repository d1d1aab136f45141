#!/usr/bin/env python3
"""Runs examples/stream on a live cluster while its writers are paused, killed and cut off. The
record is only what went into the programs and what they printed."""

import contextlib
import itertools
import os
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from typing import Callable

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from bindings.run import cluster  # type: ignore[import]  # noqa: E402

PER_WRITER = 10**9  # a payload is its writer's number times this, plus a count
Stream = list[tuple[str, int]]  # ids as text, which sorts as they do, and payloads


def faults_in(stream: Stream, fed: set[int], acked: set[int]) -> set[str]:
    payloads = [payload for _, payload in stream]
    present = set(payloads)
    found = {
        "late": any(a[0] >= b[0] for a, b in itertools.pairwise(stream)),
        "twice": len(present) < len(payloads),
        "missing": not acked <= present,
        "invented": not present <= fed,
        "reordered": sorted(payloads, key=lambda n: n // PER_WRITER) != sorted(payloads),
    }
    return {name for name, seen in found.items() if seen}


def check_forgeries(stream: Stream) -> None:
    a, b, c = [event for event in stream if event[1] < PER_WRITER][:3]
    forgeries = {"late": [a, (c[0], b[1]), (b[0], c[1])], "twice": [a, b, (c[0], b[1])],
                 "missing": [a, c], "invented": [a, b, (c[0], c[1] + 1)],
                 "reordered": [a, (b[0], c[1]), (c[0], b[1])]}
    for name, forged in forgeries.items():
        assert faults_in(forged, {a[1], b[1], c[1]}, {a[1], b[1]}) == {name}, name


def in_background(work: Callable[..., None], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


class Cable:
    """A relay to the merger. A direction that is cut holds its bytes, and delivers them late."""

    def __init__(self, merger: int) -> None:
        self.up, self.down = threading.Lock(), threading.Lock()  # held while cut
        listener = socket.create_server(("127.0.0.1", 0))
        self.port = listener.getsockname()[1]
        in_background(self.accept, listener, merger)

    def accept(self, listener: socket.socket, merger: int) -> None:
        with contextlib.suppress(OSError):
            while True:
                near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", merger))
                in_background(self.carry, near, far, self.up)
                in_background(self.carry, far, near, self.down)

    @staticmethod
    def carry(source: socket.socket, to: socket.socket, gate: threading.Lock) -> None:
        to.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with contextlib.suppress(OSError):
            while data := source.recv(1000):  # which splits messages
                with gate:
                    to.sendall(data)


class Writer:
    """A stream_writer that is fed up to 10,000 payloads a second."""

    def __init__(self, program: Path, page: str, merger: int, acks: Path, number: int) -> None:
        self.cable, self.acks, self.feeding = Cable(merger), acks, True
        self.first = self.next = number * PER_WRITER
        with acks.open("w") as out:
            self.process = subprocess.Popen(
                [program, "127.0.0.1", str(self.cable.port)], stdin=subprocess.PIPE, stdout=out,
                stderr=subprocess.PIPE, bufsize=0, env=os.environ | {"SPANCLOCK_PAGE": page})
        self.feeder = in_background(self.feed)

    def feed(self) -> None:
        assert self.process.stdin
        with contextlib.suppress(BrokenPipeError):
            while self.feeding:
                self.next += 50
                lines = (b"%d\n" % n for n in range(self.next - 50, self.next))
                self.process.stdin.write(b"".join(lines))
                time.sleep(0.005)

    def acked(self) -> list[int]:
        return [int(line) for line in self.acks.read_text().split("\n")[:-1]]

    def finish(self) -> int:
        """Gives how many events it stamped again."""
        self.feeding = False
        self.feeder.join(20)
        _, said = self.process.communicate(timeout=20)
        assert self.process.returncode == 0, said
        assert self.acked() == list(range(self.first, self.next))
        return int(said.split()[0])


def await_growth(file: Path, size: int) -> None:
    goal, deadline = file.stat().st_size + size, time.monotonic() + 20
    while file.stat().st_size < goal:
        assert time.monotonic() < deadline, f"{file.name} has stopped"
        time.sleep(0.01)


def await_payload(output: Path, payload: int) -> None:
    deadline = time.monotonic() + 20
    while b",%d\n" % payload not in output.read_bytes():
        assert time.monotonic() < deadline, f"the stream lacks {payload}"
        time.sleep(0.1)


def play(start_writer: Callable[[], Writer], output: Path) -> int:
    """Gives how many events were stamped again."""
    def stream_goes_on(after_s: float) -> None:
        time.sleep(after_s)
        await_growth(output, 50_000)

    live = [start_writer() for _ in range(5)]
    # Below the merger's patience, above it, and above a writer's.
    for victim, length in zip(live, (0.02, 0.3, 1.2)):
        await_growth(victim.acks, 1000)
        victim.process.send_signal(signal.SIGSTOP)
        stream_goes_on(length)
        victim.process.send_signal(signal.SIGCONT)
        for direction in (victim.cable.up, victim.cable.down):
            await_growth(victim.acks, 1000)
            with direction:
                stream_goes_on(length)
        live.pop().process.kill()
        stream_goes_on(length)
        live.append(start_writer())
    return sum(writer.finish() for writer in live)


def main(build: Path) -> None:
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        hosts = stack.enter_context(
            cluster(build / "bin/spanclock", folder / "cluster", ["--drift-ppm", "100"]))
        output = folder / "stream"
        merger = subprocess.Popen(
            [build / "examples/stream_merger", "127.0.0.1", "0"], env=os.environ | hosts,
            stdout=stack.enter_context(output.open("w")), stderr=subprocess.PIPE)
        stack.callback(merger.kill)
        assert merger.stderr
        port = int(merger.stderr.readline().split()[-1])
        writers: list[Writer] = []

        def start_writer() -> Writer:
            n = len(writers)
            page = hosts["OTHER_PAGE" if n % 2 else "SPANCLOCK_PAGE"]
            writers.append(
                Writer(build / "examples/stream_writer", page, port, folder / f"acks-{n}", n))
            stack.callback(writers[n].process.kill)
            return writers[n]

        again = play(start_writer, output)
        # An event that follows all the acknowledgements shows when the stream has caught up.
        last = start_writer()
        await_growth(last.acks, 10_000)
        await_payload(output, last.acked()[-1])
        last.process.kill()
        last.feeder.join()
        stream = [(line[:45], int(line[46:])) for line in output.read_text().split("\n")[:-1]]
        fed = {n for writer in writers for n in range(writer.first, writer.next)}
        acked = {n for writer in writers[:-1] for n in writer.acked()}
    print(f"{len(stream)} events, {len(acked)} acknowledged, {again} stamped again")
    assert not (faults := faults_in(stream, fed, acked)), faults
    assert again > 0, "no event was refused"
    check_forgeries(stream)


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve())
