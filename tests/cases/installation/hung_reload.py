"""Right: a daemon exits 0 on SIGTERM (O18), as the agent does even while a reload hangs.
Trigger: SIGHUP to a server whose key file can't be read for now (a FIFO stands in for a hung
mount), then SIGTERM. `control` leaves the key file as it is."""
import signal
import sys
import time

from sandbox import init, os, server

init()
s1 = server("s1")
time.sleep(1)
if "control" not in sys.argv:
    os.unlink(keys := "c/servers/s1/server.keys")
    os.mkfifo(keys, 0o600)
s1.send_signal(signal.SIGHUP)
time.sleep(0.5)
s1.terminate()
time.sleep(10)
print(
    "10 s after SIGTERM the server",
    "STILL RUNS" if s1.poll() is None else f"has exited {s1.poll()}",
)
sys.exit(0 if s1.poll() == 0 else 1)
