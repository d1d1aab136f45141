"""Right: a restart of chronyd while the server runs ends the doubt of a `refclock` (U7,
docs/utc.md, and the remedy in the known issues).
Trigger: chronyd has pulses, which a `pool` of four numbers. The machine loses 2 s in a pause, so
UTC and the wall clock gain that on the raw oscillator. The operator restarts chronyd. In the
control it has one `server` instead."""

import json
import socket
import sys
import threading
import time

import pulses
import references
from references import S

SOURCE = "server 127.0.1.1" if sys.argv[1:] == ["control"] else "pool ntp.test"


def state() -> str:
    status = json.loads(references.sh("spanclock status --json --config c/admin.toml").stdout)
    return status["utc"]["references"][0]["state"]


port = socket.socket(type=socket.SOCK_DGRAM)
port.bind(("127.0.1.4", 123))
threading.Thread(target=references.source, args=[0, port], daemon=True).start()
pulses.HOSTS.write_text("".join(f"127.0.1.{n} ntp.test\n" for n in range(1, 5)))
pulses.pulsing.set()
pulses.follow(f"{SOURCE} minpoll 2 maxpoll 2")
pulses.wait_until(pulses.follows_pulses, 60)
time.sleep(5)
pulses.wait_until(lambda: state() == "good")
for restart in range(1, 4):
    with pulses.stepping:
        references.Truth.shift += 2 * S
        references.wall_shift.value += 2 * S
    pulses.wait_until(lambda: state() == "clock_moved")
    pulses.stop()
    time.sleep(1.2)
    pulses.start()
    pulses.wait_until(pulses.follows_pulses, 60)
    end = time.monotonic() + 20
    while state() != "good":
        if time.monotonic() > end:
            print(f"20 s after restart {restart} had selected the pulses, s1 is still {state()}")
            sys.exit(1)
        time.sleep(0.2)
print("the reference was good after each of three restarts")
