# A second look at other clocks

**The question.** The targets came from TrueTime, ClockBound, chrony and dclock-java. Had anything passed those since? And
was [the first comparison](other-clocks.md) with dclock-java fair, when its clients ask a fortieth as often as ours?

## What others report

These are their authors' claims. Papers were read only as abstracts or excerpts. None offers a worst-case interval across
sites that outlasts its leader and trusts no source.

| system | claim | why it is no target here | source |
| --- | --- | --- | --- |
| Sundial | a bound of about 100 ns, through failures | hardware sends the syncs, in one datacenter | research.google/pubs/pub49716 |
| Huygens | tens of ns | an estimate | usenix.org/conference/nsdi18/presentation/geng |
| Graham | drift of 0.1 ppm in place of 200 | learned from sensors, so no worst case | research.vmware.com/announcements/nsdi-2022-best-paper-award-goes-to-michael-wei |
| FaRMv2 | tens of µs, with a master that fails over | one datacenter. It is the nearest in kind, and a site's scope is level with it on loopback | arXiv 2006.14346 |
| ClockBound 3 | low tens of µs, growing at 15 ppm | rests on Amazon's reference clock | aws/clock-bound at 526b8a8 and 371058f |
| chrony 4.8 | tens of µs on a LAN | accuracy, and no bound | mlichvar/chrony at 8f2db83 |

One idea was worth taking. CockroachDB waits after it has released its locks, which became [early
release](early-release-in-postgres.md).

Two things on our own page were out of date. It gave only ClockBound 2's drift of 1 ppm. And its three orphans that each
became the reference were of chrony 4.3, while 4.7 added a wait of 300 s. That trial was not repeated.

## dclock-java at the same pace

dclock-java 2160de2 on Java 17, and Spanclock 0.2.0, each ran 5 servers and 20 clients on loopback, on the same two cores. After
20 s the steerer was killed, and reads went on for 30 s. `slew_ppm = 101` gave Spanclock a drift bound of 301 ppm, beside
dclock's 300. Half-widths are in ms, over three runs.

| | syncs every | healthy median | healthy max | worst second's p99.9 after the kill | takeover, s |
| --- | --- | --- | --- | --- | --- |
| dclock-java | 4 s | 1.28 to 1.31 | 2.9 to 3.3 | 5.75 to 5.95 | 10.9 to 11.0 |
| Spanclock | 4 s | 0.62 | 1.23 to 1.24 | 1.23 | 0.24 to 0.25 |
| Spanclock | 0.2 s | 0.064 to 0.065 | 0.096 to 0.098 | 0.096 to 0.103 | 0.24 to 0.25 |
| the same, with an anchor killed too | 0.2 s | 0.065 to 0.070 | 0.107 to 0.108 | 0.142 to 0.153 | 0.25 to 0.30 |

So of a factor of 20 when healthy, 10 is bought with requests, and 2 is the design, which also sends two requests a sync
to dclock's one. After the kill the design's share is 4.7. The last row is there because dclock's steerer is also the
server that all its clients ask.

The machine's other cores were busy, which may be why dclock's median is above the 0.98 ms measured before: it has no
kernel stamps. Neither gave a read out of order, but no drift or delay was injected, so that shows little.

## A third look, in January 2027

A model read these, the papers only in excerpt, and we did not open them again: aws/clock-bound at 281c8dd, facebook/time at 2920b41 and 7bafd0c, rubrikinc/kronos,
the abstract of a talk on Firefly, and Clockwork's own site. Two gaps that it found have since been closed. Peers with a local reference stay narrow in a site that is cut off,
which led to [own scopes](own-scopes-on-paper.md). SPTP and Firefly choose among paths, as servers now do with [several source ports](several-source-ports.md).

TiDB once had an allocator of stamps for each site, and deleted it, after reports of failovers of a minute and of an outage on turning it off.

## Spanner Omni, hybrid logical clocks and oracles

The comparison said that TrueTime can't be installed, which Spanner Omni makes false. A model read these in excerpt, and we ran none of them:

- docs.cloud.google.com/spanner-omni: true-time-external-consistency, system-requirements and deployment-configuration
- pkg.go.dev/github.com/cockroachdb/cockroachdb-parser@v0.25.2/pkg/util/hlc, and `pkg/util/hlc/hlc.go` of cockroachdb/cockroach
- docs.pingcap.com/tidb/v8.3/tso

The costs of an oracle follow from its design, and are not measured.
