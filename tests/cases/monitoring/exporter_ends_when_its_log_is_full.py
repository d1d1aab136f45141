"""Right: `metrics --serve` serves although its log can't be written, as in 0.5.0.
Trigger: its standard output is a file on a full disk. In the control there is room."""
import random
import subprocess
import sys
import time
import urllib.request

from world import verdict

address = f"127.{random.randrange(1, 255)}.0.9:{random.randrange(20000, 30000)}"
words = ["build/bin/spanclock", "metrics", "--serve", "--listen", address, "--page", "/nonexistent"]
with open("/dev/null" if "control" in sys.argv else "/dev/full", "w") as log:
    exporter = subprocess.Popen(words, stdout=log)
time.sleep(1)
try:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    answer = opener.open(f"http://{address}/metrics", timeout=2).status
except OSError as error:
    answer = error
code = exporter.poll()
exporter.kill()
exporter.wait()
verdict(answer != 200, f"/metrics gives {answer}; the exporter's exit code is {code}")
