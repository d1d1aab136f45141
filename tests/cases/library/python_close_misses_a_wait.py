"""Right: closing the clock raises ValueError in `wait_past_async` (L46), and a clock may be shared
between threads (L39).
Trigger: one thread closes the clock just as an event loop in another begins its first wait. That
wait goes on for good (here, for a lease's end an hour away). `control`: the close comes 20 ms after
the wait began."""
import shutil
import subprocess
import sys
import sysconfig
from pathlib import Path

from local import cluster, verdict

with cluster() as (folder, nodes):
    lib = Path("build/lib").resolve()
    shutil.copytree("bindings/python/spanclock", folder / "spanclock")
    if subprocess.run(
        [
            "cc",
            "-O2",
            "-shared",
            "-fPIC",
            "-Iinclude",
            "-I" + sysconfig.get_paths()["include"],
            "bindings/python/native.c",
            f"-L{lib}",
            f"-Wl,-rpath,{lib}",
            "-lspanclock",
            "-o",
            folder / "spanclock/_native.abi3.so",
        ]
    ).returncode:
        sys.exit(2)
    sys.path.insert(0, str(folder))
    import asyncio
    import threading
    import time

    import spanclock

    async def attempt():
        clock = spanclock.Clock(nodes["hosts"][0]["page"])
        end, begun = clock.now().latest_ns + 3600 * 10**9, threading.Event()

        def close():
            begun.wait()
            if sys.argv[1:] == ["control"]:
                time.sleep(0.02)
            clock.close()

        async def wait():
            begun.set()
            await clock.wait_past_async(end)

        closer = threading.Thread(target=close)
        closer.start()
        task = asyncio.ensure_future(wait())
        await asyncio.sleep(0)
        closer.join()
        done, _ = await asyncio.wait([task], timeout=2)
        return bool(done) and isinstance(task.exception(), ValueError)

    tries = hung = 0
    while tries < 1000 and hung < 3:
        tries += 1
        hung += not asyncio.run(attempt())
    verdict(hung, f"{hung} of {tries} waits were still pending 2 s after close() had returned")
