# Where the time goes

The main job is to keep every host's span narrow, so its "time" is the half-width, and the commit wait that follows from it.

## The target, simulated

This section traces 0.6.0. [The widest host](the-widest-host.md) traces the target with own steerers and leases.

**Every figure in this section is simulated, and from one run.** It rests on the simulator's model of a server: 40 µs for each packet at its interface,
4 µs of a core for a reply, and 5 µs for a control packet. It is `scenarios/global.toml` at full size and seed 1: 250,000 hosts and 96 servers in twelve sites,
with the protocol of 0.6.0 at its default feature level, 3. None of its 619 million reads was out of order. It holds two of its seven limits, both in the cluster's scope.
Runs differ much. A second one, after small changes to the packets, held none: its widest reads were 49 ms in a site, 9.5 in a region and 63 in the cluster.

```sh
build/bin/spanclock-lab sim scenarios/global.toml --gauges gauges.jsonl --json report.json
bench/scenarios/phases.py gauges.jsonl report.json
```

### Widths and waits, beside their limits

In ms. "Typical" is the median over healthy hosts. The slowest 1% of half-widths is a site's p99, in the median quarter of a second.
The worst second is the worst site's p99.9, and the widest read is that of any host that a limit binds.

| scope | limit of physics | limit of these servers | typical | slowest 1% | worst second | widest read | the target |
| --- | --- | --- | --- | --- | --- | --- | --- |
| site, half-width | 0.05 | 0.61 | 0.77 | 1.29 | 6.03 | 8.11 | 1.4 |
| region, half-width | 0.30 | 0.86 | 1.16 | 1.71 | 6.08 | 7.52 | 1.7, or 2.5 |
| cluster, half-width | 54.8 | 55.4 | 54.5 | 55.2 | 59.1 | 59.5 | 60 |
| site, commit wait | 0.10 | 1.2 | 1.53 | 7.37 | | | |
| region, commit wait | 0.60 | 1.7 | 2.37 | 7.75 | | | |
| cluster, commit wait | 109.6 | 110.7 | 109.1 | 114.6 | | | |

The waits' slowest 1% is over the whole run, with its faults. They have no worst second: only about 1,200 waits in each scope were sampled.

How the limits were counted:

- **Physics.** A host knows a server's time to half of their round trip, 0.04, and a read adds a margin of 0.01. Two sites share what their round trip leaves unknown,
  so each takes a quarter of it. That is 0.25 in a region, and 54.75 between London and Osaka. Only the sites at the ends need so much: Chicago has 46, so the typical host is a little under that limit.
  A commit wait lasts the whole width.
- **These servers.** This is modelled, for the largest site. Its eight interfaces carry 200,000 packets a second, and a host's round takes four.
  At the best load, 65%, each of 30,000 hosts gets a round every 0.97 s. It drifts by 0.35 ms a second beyond the first 0.14 s. The pin, the margin and the hop through the queue add the rest.

So the typical host is within 1.4 times what these servers allow. The worst second is ten times that in a site, and all the headroom is there.

### The phases

A host is out while it refuses, or is too wide for the limit on its site's scope. Times are in seconds from the fault, sampled four times a second.
Even in calm, 1,400 to 2,200 hosts are too wide, so the last host is never back. That column says instead when the count was down to the calm's.

| phase | most hosts out | at | half are back | 90% | the last | why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| cold start, until each host has read | 250,000 | | 21.3 | 24.0 | 30.1 | All waited 19 s for a steerer that lasts. The last 10% then took 6 s, in every site alike |
| calm | 2,195 | | | | | Their last exchange met a queue (a hop of 0.57 ms, against 0.23), and their span is three times as old as the mean |
| the steerer dies at 5 s | 243,851 | 6.9 | 9.1 | 12.4 | 17 | It took six elections, and 7.7 s without a frame. Each new steerer's interface filled, and dropped up to 21,000 packets in a quarter of a second |
| three of Carteret's servers die at 12 s, for 8 s | 240,343, most of them since the last fault | 0.1 | 2.1 | 5.4 | 10 | Carteret's hosts: more work. At the longest poll, 2.5 s, five servers still gave hops of 1 ms. They were back 2 s after the three |
| Frankfurt is cut off at 22 s, for 14 s | 23,808 | 14.6 | 15.9 | not before the next fault | | A fault: all of Frankfurt's hosts, for the whole cut. Its site scope has no frames without the cluster's steerer, and their age reached 4.2 ms |
| Mahwah's servers die at 38 s | 23,769 | 2.9 | 5.9 | 8.4 | 9 | More work: Carteret and Secaucus took in Mahwah's 24,000 hosts, and their own then polled every 2.4 s |
| Asia is cut off at 48 s, for good | 97,049 | 3.9 | never | never | never | A fault: Asia's 68,000 hosts widen as Frankfurt's did. The steerer was in Basildon, and still reached a majority, yet its interface filled and it lost office |

By my estimate a cold start needs about 2.6 s: 1 s for the machines to start, 0.7 s for three round trips of an election and a frame, and 0.9 s for six packets of each host.

### What the servers did

Means over all running servers. Their cores and disks are nearly idle throughout. Their interfaces are not, and the load is uneven.

| phase | interface busy | quarter-seconds in which a server's was over 95% | a packet's wait there, ms | packets dropped | a core answering hosts | the control thread | disk |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | 77% | 38% | 18.2 | 33.3% | 3.9% | 0.5% | 0.2% |
| calm | 64% | 6% | 1.5 | 0.2% | 2.9% | 0.3% | 0.0% |
| the steerer dies | 78% | 27% | 14.7 | 11.6% | 2.9% | 1.2% | 0.1% |
| three servers die | 54% | 3% | 1.6 | 0.4% | 2.4% | 0.4% | 0.0% |
| Frankfurt is cut off | 53% | 2% | 0.5 | 0.0% | 2.3% | 0.4% | 0.0% |
| Mahwah's servers die | 56% | 3% | 1.3 | 0.0% | 2.5% | 0.4% | 0.0% |
| Asia is cut off | 58% | 3% | 1.4 | 0.4% | 2.6% | 0.4% | 0.0% |

In the first 17 s of the cold start, the three seeds of each site dropped 62 to 64% of their packets, and the other five servers 4 to 12%.

### What a host's width went to

Means in ms, in the site's scope, as a sample of agents report them. A read is up to 0.05 narrower than their sum. A region's pin is 0.5, and the cluster's 53. Their other parts are about the same.

| phase | the pin | waiting for a frame | server to anchor | network and queue, to the server | age since the last sync | poll, s |
| --- | --- | --- | --- | --- | --- | --- |
| calm | 0.13 | 0.10 | 0.00 | 0.23 | 0.25 | 1.6 |
| the steerer dies | 0.14 | 0.54 | 0.01 | 0.24 | 0.65 | 1.9 |
| three servers die | 0.15 | 0.31 | 0.01 | 0.32 | 0.49 | 2.3 |
| Frankfurt is cut off | 0.13 | 0.25 | 0.01 | 0.20 | 0.26 | 1.6 |
| Mahwah's servers die | 0.14 | 0.09 | 0.00 | 0.23 | 0.45 | 1.7 |
| Asia is cut off | 0.15 | 0.49 | 0.00 | 0.21 | 0.86 | 2.0 |

The wire and its jitter are about 0.06 of the hop, so the other 0.17 is the queue at the server's interface. The last two rows include Mahwah's hosts, whose site scope only ages once its servers are dead.

### What follows

1. **Most of the worst width is waiting for others.** A site's scope waits for the cluster's steerer, through 7.7 s of elections and through every cut. Sites that steer themselves remove that.
2. **Hosts' packets crowd out the servers' own,** in the cold start and at each new steerer. So give the seeds and the steerer less to do.
3. **The calm tail is the queue and the long poll together.** Faster cores or disks would gain nothing.

One thing is unexplained. In the first measured second, some host of Carteret read 46 ms in its site's scope, one of Secaucus 41, and one of Frankfurt 15. The limits begin at 2 s.

## Harrowgate, on real processes

This is the brief's full size: 48 servers and 20,000 hosts, which take 3 million stamps a second while the steerer fails. It is `scenarios/harrowgate.toml` at seed 1, on one otherwise idle guest with 32 cores of an AMD EPYC.
The target's 250,000 hosts were not run on machines for this table. Two builds ran in turn, three times each, and none of their 1.2 billion reads was out of order. Times are in ms.

| | limit | 0.6.0 | c7ed613a |
| --- | --- | --- | --- |
| median half-width in Chicago | 4.0 | 4.17, 4.14, 4.12 | 4.14, 4.15, 4.12 |
| the worst site's p99.9, in its worst second | 4.0 | 4.52, 4.54, 4.36 | 4.36, 4.41, 4.39 |
| widest read | 4.0 | 4.77, 4.65, 4.44 | 4.47, 4.53, 4.45 |
| median commit wait in Chicago | 8.0 | 8.36, 8.27, 8.24 | 8.27, 8.29, 8.24 |
| its p99 | 8.0 | 8.72, 8.55, 8.49 | 8.52, 8.59, 8.52 |
| p99.9 of all sites' waits | 8.0 | 9.8, 8.8, 10.6 | 11.1, 12.2, 11.1 |
| until the last host had recovered from a fault | | 780, 750, 540 | 590, 540, 480 |

The limit is a quarter of the 16 ms round trip between New Jersey and Chicago, and a wait is twice that. Every run misses the scenario's own limit of 4.25.

In Chicago, 4.03 of a mean half-width is the distance and 0.07 to 0.09 is the host's own exchange. Waiting for a frame, the hop between servers and the margin are about 0.01 each or less.
So 97% of a commit wait is waiting for what the network leaves unknown, and the typical one is within 4% of its limit. A steerer's crash added 0.05 to 0.11.

The machine was about 80% busy: agents took 800 to 890 CPU seconds, servers 310 to 340, the programs that stamp 240 to 280, and the lab 95. All servers together synced their disks ten times a second.
The slowest waits are 3 to 4 ms longer than the widest span, so they were last because their threads woke late, presumably for want of a core. That tail was longer with the newer build in all three turns, and I have not traced why.
The diff of the library has nothing new in a wait's path. In two turns with 500 hosts on three busy cores, the agents took 7.6 and 6.3 CPU seconds on 0.6.0, and 9.0 and 6.2 on the newer build, whose tail was the shorter both times. That decides nothing.
