"""Servers of 0.4.0 that come back as strays, beside readers of this release. Their replies set
the byte by which later servers say that the cluster is at feature level 4."""

import ctypes
import os
import shutil
import sys
import time
from pathlib import Path

from world import BIN, LIB, MS, World, disorder, raw, until, verdict

OLDEST = Path(os.environ["RELEASE_0_4_0"]) / "build/bin"
LAST = Path(os.environ["LAST_RELEASE"]) / "build/bin"
SERVERS, HOSTS = ["s1", "s2", "s3"], [f"h{n}" for n in range(1, 8)]


def read_remotely(w: World, scope: bytes, record: list) -> None:
    remote, config = ctypes.c_void_p(), bytes(w.dir / "prod/hosts/east/agent.toml")
    if LIB.spanclock_remote_open_scope(
        config, scope, ctypes.byref(remote), None, ctypes.c_uint64(0)
    ):
        sys.exit(2)

    def read() -> None:
        span = (ctypes.c_int64 * 2)()
        while not w.over:
            start = raw()
            if LIB.spanclock_remote_now(remote, ctypes.c_int64(300 * MS), span) == 0:
                record.append((start, raw(), span[0], span[1], "remote"))
            time.sleep(0.05)

    w.thread(read)
    time.sleep(1)


def play(upgrade_agents: bool = False, remote_scope: bytes = b"") -> None:
    with World(relayed=True) as w:
        w.software_clocks()
        w.bin = OLDEST
        w.init(dict.fromkeys(SERVERS, "east"))
        for name in SERVERS:
            w.jump(name, ppm=-90)
            w.jump(f"copy-{name}", ppm=90, wall=50 * MS)
        w.start(*SERVERS)
        for name in HOSTS:
            w.host(name, "east")
        w.healthy()
        w.bin = LAST
        for name in ["s1", *HOSTS]:
            w.kill(name)
            release = BIN if upgrade_agents and name in HOSTS else LAST
            w.argv[name][0] = release / w.argv[name][0].name
            w.start(name)
            w.healthy()

        reads, handles = [], {name: ctypes.c_void_p() for name in HOSTS}
        for name, handle in handles.items():
            if LIB.spanclock_open_scope(
                bytes(w.shm / f"{name}.page"), b"site", ctypes.byref(handle)
            ):
                sys.exit(2)

        def read_in_the_site() -> None:
            span = (ctypes.c_int64 * 2)()
            while not w.over:
                for name, handle in handles.items():
                    start = raw()
                    if LIB.spanclock_now(handle, span) == 0:
                        reads.append((start, raw(), span[0], span[1], name))
                time.sleep(0.003)

        w.thread(read_in_the_site)
        if remote_scope:
            read_remotely(w, remote_scope, reads if remote_scope == b"site" else w.reads)

        w.kill(*SERVERS)
        copies = [f"copy-{name}" for name in SERVERS]
        for name, copy in zip(SERVERS, copies):
            shutil.copytree(w.dir / "prod/servers" / name, w.dir / copy)
            toml = w.dir / copy / "server.toml"
            text = toml.read_text().replace(f'"{w.shm}/{name}"', f'"{w.shm}/{copy}"')
            toml.write_text(text.replace(f'#{w.number(name)}"', f'#{w.number(copy)}"'))
            w.argv[copy] = [BIN / "spanclock-server", "--config", toml]
        w.bin = BIN
        w.start(*copies)
        w.healthy()
        if w.admin("settings", "set", "--poll-ms", 150).returncode:
            sys.exit(2)
        time.sleep(30)

        w.cut(SERVERS, [*HOSTS, "outside"])
        w.kill(*copies)
        w.start("s2", "s3")
        frames = len(w.events("frame_committed"))
        until(
            lambda: len(w.events("frame_committed")) > frames + 5, 10, "the originals don't resume"
        )
        w.start("s1")
        time.sleep(0.5)
        w.cuts = {pair for pair in w.cuts if w.number(HOSTS[-1]) in pair}
        time.sleep(6)

        site, cluster = list(reads), list(w.reads)
        widths = {who: round((high - low) / 2 / MS, 2) for _, _, low, high, who in cluster}
        verdict(
            disorder(site)[0] or disorder(cluster)[0],
            "; ".join(
                "in the {}'s scope {} of {} reads are out of order, by up to {:.2f} ms".format(
                    scope, disorder(some)[0], len(some), disorder(some)[1]
                )
                for scope, some in (("cluster", cluster), ("site", site))
            )
            + f". The last half-widths are {widths}, and these hosts say that their clocks jumped: "
            + str([name for name in HOSTS if w.doubts(name)]),
        )
