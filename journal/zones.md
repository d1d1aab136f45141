# Zones, and what an operator in a cloud sets up

## The problem

A model that tried 0.6.0 in two cloud regions found no word on availability zones. It made a site of each zone, which `init` refuses, and then tried 3 + 2, whose smaller site lost its time with one server.
Adding a region took every site's estimated wait from 11.6 to 21.6 ms, with no warning. To scrape the servers it had to edit each one's file.

## The layouts

A region is one site. `two-regions-lose-zones-and-a-region.toml` plays 3 + 3 + 1, with 1.2 ms of round trip between zones and 30 ms between regions.
Through the loss of a zone in each region with the seventh server, and then of a whole region, the sites' scopes stayed under 1.1 ms and the survivor's cluster scope under 8.3.
A region that was cut off instead had 12 ms in its own scope after 35 s, and the other was not touched.

## Where a zone lives

| option | result |
| --- | --- |
| In the roster | Not built. `member add` and `status` could then check zones too, and anchors could be spread over them. But it is a new format and a new feature level, for a warning |
| **Only in what `init` reads** | Chosen |

My first rule was to warn whenever two servers of a site share a zone. Five servers in three zones must, and survive any one zone. So `init` warns of a zone with half of a site or more.
That is a little strict: four servers with an outsider need only two. But without the outsider, or as the whole cluster, they need three.

## A new site's cost

A new site's round trips can't be measured before it has anchors, so the estimate takes coordinates or `--round-trip`. With neither, `member add` says only that waits may grow.
The site's first server only votes, and changes no wait. The estimate is therefore for the moment when the site gives time, and is shown for each server until then.
The command doesn't ask for consent, since scripts run it. `--dry-run` is for looking first.

## Metrics

`--expose-http` binds every address, and not the server's own. A server's address may be a name that moves, or one that a NAT holds.

The dashboard's check asks a real Prometheus each query. Each must give series whose labels are just those that its legend names. Grafana itself has not loaded the file, since no test has one.

## The units under a real systemd

This is not in CI. systemd needs a tree of control groups that it may write. A container would have to take it from the machine that runs the tests, and other tests run there at the same time.
The cases' emulated machine has a kernel of its own, but only BusyBox for a root, and no hardware acceleration. A Debian root with systemd on it has not been built or timed.
So the units are checked by `systemd-analyze verify` and `security`, the packages by `dpkg` into an empty root, and the holder of the ports by a case that reads its unit.
