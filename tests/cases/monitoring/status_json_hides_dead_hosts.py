"""Right: any server's /status.json gives what `spanclock status --json` prints, with the hosts in
trouble and their warnings (O20).

Trigger: a monitor fetches it from a follower, less often than every 10 s, while a host is dead.
In the control the same page is fetched twice a second.
"""

import http.client
import json
import os
import signal
import sys
import time

from local import cli, cluster, verdict

control = sys.argv[1:] == ["control"]


def fetch(server):
    connection = http.client.HTTPConnection(server["status_page"].split("/")[2], timeout=10)
    connection.request("GET", "/status.json")
    return json.load(connection.getresponse())


with cluster("--servers", 3, "--hosts", 2) as (_, nodes):

    def status():
        return json.loads(cli("status", "--json", "--config", nodes["admin_config"]).stdout)

    time.sleep(2)
    os.kill(nodes["hosts"][0]["pid"], signal.SIGKILL)
    end = time.monotonic() + 35
    while status()["hosts"]["in_trouble"] == 0:
        if time.monotonic() > end:
            print("could not set the scene: the dead host is not listed")
            sys.exit(2)
        time.sleep(0.5)
    follower = next(one for one in nodes["servers"] if one["name"] != status()["steerer"])
    pages = []
    for _ in range(3):
        for _ in range(30):
            if control:
                fetch(follower)
            time.sleep(0.5)
        pages.append(fetch(follower))
    blind = [page for page in pages if page.get("hosts", {}).get("in_trouble") != 1]
    verdict(
        blind,
        f"{len(blind)} of {len(pages)} pages lack the dead host; their warnings:"
        f" {pages[-1]['warnings']}; those of the command: {status()['warnings']}",
    )
