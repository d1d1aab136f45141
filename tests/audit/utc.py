"""Episodes in which the cluster takes up UTC, and keeps it through the episodes that follow."""

import json
import subprocess
import time

from checks import grouped
from cluster import Cluster
from director import Director
from record import MS, PAST_UTC, READ, ROW, SECOND, parse_rows


def choose_references(director: Director) -> list[str]:
    """So that the liars of other episodes, one in a site of three or more, are no majority."""
    cluster = director.cluster
    names = [server.name for server in director.members[:director.random.choice((3, 5))]]
    cluster.admin("settings", "set", "--utc-references", ",".join(names), timeout=20)
    for host in cluster.hosts:
        director.wait_for(
            lambda: cluster.command("now", "--utc", "--page", cluster.page(host))[0] == 0,
            f"UTC on {host.name}")
    return names


def references_fail(director: Director) -> None:
    """A minority is wrong alike, and any of the others may have nothing to say."""
    references, draw = director.cluster.references, director.random
    if director.cluster.switch:
        return  # a server asks only on its own loopback interface
    names = choose_references(director)
    draw.shuffle(names)
    wrong = (len(names) - 1) // 2
    references.errors = dict.fromkeys(names[:wrong], director.jump(MS, 100 * SECOND))
    time.sleep(0.5)
    references.failures = {name: draw.choice(("silent", "unsynchronized"))
                           for name in names[wrong:] if draw.random() < 0.6}
    director.sleep(0.5, 4)
    references.errors, references.failures = {}, {}
    time.sleep(0.5)


def utc_is_given_up(director: Director) -> None:
    """Time leans toward the wall clocks again, and hosts stop reading UTC."""
    director.cluster.admin("settings", "set", "--no-utc", timeout=20)


def convert_past_reads(cluster: Cluster) -> None:
    """After the run, adds to each host's rows what the servers' logs say of some of its reads."""
    for host in cluster.hosts:
        path = cluster.folder / f"{host.name}.rows"
        reads = [row for row in parse_rows(path.read_bytes(), host.name)
                 if row.kind == READ and row.error == 0][::20]
        for rows in grouped(reads, lambda row: row.timescale):
            lines = subprocess.run(
                [cluster.program("spanclock"), "utc", "convert", "--json",
                 "--log", cluster.folder / "files", "--timescale", rows[0].timescale],
                input="".join(f"{row.earliest},{row.latest}\n" for row in rows),
                capture_output=True, text=True).stdout.splitlines()
            with path.open("ab") as file:
                for row, utc in zip(rows, map(json.loads, lines)):
                    if utc["earliest_ns"] is not None:
                        file.write(ROW.pack(*row._replace(
                            kind=PAST_UTC, earliest=utc["earliest_ns"],
                            latest=utc["latest_ns"])[:-1]))
