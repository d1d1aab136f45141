"""Right: /healthz of a server that isn't stuck answers 200 (O21). The chart's liveness probe has
the pod restarted after three failures in a row.
Trigger: while a site is down, a client with no key asks for /status.json 1,500 times a second, and
hangs up each time. The control asks for /metrics in the same way."""

import itertools
import socket
import sys
import time

from world import World, until, verdict

PAGE = "/metrics" if "control" in sys.argv else "/status.json"
RATE = 1500
SITES = {"s1": "east", "s2": "east", "s3": "east", "s4": "west", "s5": "west"}
with World() as w:
    w.init(SITES)
    http = (f"{w.real}.{w.number('s1')}", w.port + 2)
    config = w.dir / "prod/servers/s1/server.toml"
    config.write_text(f'http = "{http[0]}:{http[1]}"\n' + config.read_text())
    w.start(*SITES)
    w.healthy()
    w.kill("s4", "s5")
    until(lambda: w.status().get("steerer") in ("s1", "s2", "s3"), 15, "no steerer")

    def is_live() -> bool:
        try:
            with socket.create_connection(http, 3) as connection:
                connection.sendall(b"GET /healthz HTTP/1.0\r\n\r\n")
                return connection.recv(100)[9:12] == b"200"
        except OSError:
            return False

    sent = 0

    def ask_and_hang_up() -> None:
        global sent
        while not w.over:
            try:
                with socket.create_connection(http, 1) as connection:
                    connection.sendall(f"GET {PAGE} HTTP/1.0\r\n\r\n".encode())
            except OSError:
                pass
            sent += 1
            time.sleep(0.7 / RATE)

    until(is_live, 5, "no /healthz")
    began = time.monotonic()
    w.thread(ask_and_hang_up)
    probes = []
    while len(probes) < 40:
        time.sleep(0.23)
        probes.append(is_live())
    rate = sent / (time.monotonic() - began)
    if w.procs["s1"].poll() is None and rate < 500:
        print(f"could not set the scene: only {rate:.0f} requests a second")
        sys.exit(2)
    longest = max((len([*run]) for live, run in itertools.groupby(probes) if not live), default=0)
    verdict(
        False,
        (
            f"{probes.count(False)} of {len(probes)} health checks"
            f" failed, up to {longest} in a row,"
            f" beside {rate:.0f} requests a second for {PAGE}"
        ),
        late=longest >= 3 or probes.count(False) >= 10,
    )
