#!/usr/bin/env python3
"""Watches the live status page in headless Chromium while the steerer is killed.

Usage: check_page.py PROGRAMS_FOLDER [SCREENSHOT.png]
"""

import base64
import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import IO, Any

from live import AWKWARD_NAME, expect, local_cluster

FLAGS = ["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--no-proxy-server",
         "--disable-background-networking", "--disable-component-update", "--disable-sync",
         "--remote-debugging-pipe", "--window-size=1100,1400"]


class Tab:
    """One tab, driven through the DevTools protocol: JSON messages, each ended by a zero byte."""

    def __init__(self, commands: IO[bytes], replies: IO[bytes]) -> None:
        self.commands, self.replies = commands, replies
        self.session: dict[str, str] = {}
        self.errors: list[Any] = []
        target = self.call("Target.createTarget", url="about:blank")
        self.session = self.call("Target.attachToTarget", flatten=True, **target)
        self.call("Runtime.enable")

    def call(self, method: str, **params: Any) -> Any:
        request = {"id": 1, "method": method, "params": params, **self.session}
        self.commands.write(json.dumps(request).encode() + b"\0")
        self.commands.flush()
        while True:
            text = bytearray()
            while (byte := self.replies.read(1)) not in (b"\0", b""):
                text += byte
            message = json.loads(text)
            if message.get("method") == "Runtime.exceptionThrown":
                self.errors.append(message["params"])
            elif "id" in message:
                return message["result"]

    def value(self, expression: str) -> Any:
        return self.call("Runtime.evaluate", expression=expression)["result"].get("value")

    def await_text(self, selector: str, text: str) -> None:
        deadline = time.monotonic() + 60
        query = f"[...document.querySelectorAll('{selector}')].map((e) => e.textContent).join()"
        while text not in (shown := self.value(query) or ""):
            expect(time.monotonic() < deadline, f"{selector} shows {text!r}, not {shown!r}")
            time.sleep(0.1)


@contextlib.contextmanager
def browser() -> Iterator[Tab]:
    as_root = ["--no-sandbox"] if os.geteuid() == 0 else []  # it won't start otherwise
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as profile, subprocess.Popen(
            ["sh", "-c", 'exec chromium "$@" 3<&0 4>&1 </dev/null >/dev/null 2>&1', "sh", *FLAGS,
             *as_root, f"--user-data-dir={profile}"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdin and process.stdout
        try:
            yield Tab(process.stdin, process.stdout)
        finally:
            process.terminate()


def main(programs: str, screenshot: str = "") -> None:
    linger = 12 if screenshot else 0  # so that the picture has some history
    with local_cluster(Path(programs).resolve()) as (cluster, _), browser() as tab:
        steerer = cluster.admin("status")["steerer"]
        servers = {server["name"]: server for server in cluster.manifest["servers"]}
        watched = next(server for name, server in reversed(servers.items()) if name != steerer)
        tab.call("Page.navigate", url=watched["status_page"])
        tab.await_text("#verdict", "healthy")
        tab.await_text("#servers", AWKWARD_NAME)
        expect(tab.value("document.getElementById('x') === null"), "a name stays text")
        tab.await_text("#scopes", "site")
        tab.await_text("#hosts", "µs")
        time.sleep(linger)

        os.kill(servers[steerer]["pid"], signal.SIGKILL)
        tab.await_text("#chart .mark.fault", f"{steerer} down")
        tab.await_text("#chart .mark.takeover", "takes over")
        tab.await_text("#notices", f"no answer from {steerer}")
        lines = tab.value("document.querySelectorAll('#chart path[d*=L]').length")
        expect(lines >= 3, f"each of three sites has a line, not {lines}")
        time.sleep(linger)
        if screenshot:
            top = {"x": 0, "y": 0, "width": 1085, "height": 790, "scale": 1}
            picture = tab.call("Page.captureScreenshot", clip=top)["data"]
            Path(screenshot).write_bytes(base64.b64decode(picture))

        tab.value("document.body.replaceChildren(), location.reload()")
        tab.await_text("#events", "takes over")  # from the server's memory, this time

        site = "b" if watched["site"] == "c" else "c"
        for name, server in servers.items():
            if server["site"] == site and name != steerer:
                os.kill(server["pid"], signal.SIGKILL)
        tab.await_text("#hosts .bad", "unknown")
        tab.await_text("#notices", f"site {site} is lost")

        os.kill(watched["pid"], signal.SIGKILL)
        tab.await_text("#verdict", "unknown")

        with local_cluster(Path(programs).resolve()) as (other, _), other.with_reference():
            tab.call("Page.navigate", url=other.manifest["servers"][1]["status_page"])
            tab.await_text("#references", "good")
            tab.await_text("#facts", "UTC − cluster time+")
        expect(not tab.errors, f"no script fails: {tab.errors}")
    print("The page shows the fault and the takeover")


if __name__ == "__main__":
    main(*sys.argv[1:])
