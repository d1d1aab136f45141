# Faults on real processes, without root

**Problem.** A scenario needs one-way delays that differ by direction, cuts, loss inside a site, and
isolation of any node in either direction. The usual tools (netem, nftables, network namespaces) need
root or unprivileged user namespaces, and neither can be assumed. Hooks inside the daemons would test
other code than what ships. And every microsecond that the lab adds to a link shows in the headline.

## Between sites: a relay

Members already have a `wan_address` for other sites, so that address can lead to the lab.

| option | verdict |
| --- | --- |
| all traffic through the relay | Only where a site is meant to be slow (below). On a quick one, a local round trip would gain two wake-ups |
| a relay socket for each node | No. Hosts that fall back on another site need one each: more than the 20,000 descriptors allowed here |
| one wildcard socket for each port, with `IP_PKTINFO` | Chosen. All of 127/8 is local, so the destination address names the receiver, and the reply path is just a source address. A socket filter keeps it on loopback |

A delay counts from the kernel's receive stamp, not from when the relay wakes, so waking is hidden inside
the delay. Control traffic has its own thread, which spins while it holds a packet if it has a core to
itself; a site's worth of hosts falling back can't queue ahead of a frame. In `harrowgate.toml` the
geography part of the worst site came to 4.04 ms against a limit of 4.00, jitter included.

Runs keep apart by a block of four ports. The first idea was a slice of 127/8 for each run, but a
wildcard socket needs a port of its own anyway, and binding it is then the lock.

## Inside a slow site: the relay again

Loopback hid most of the real width. With a local round trip of 20 µs, the headline was within 8% of its
limit; on virtual machines, local hops were two thirds of it. To hold a packet without root, something
must receive it, so a slow site's servers give the relay as their `address`, and bind another by `listen`.
With 400 hosts, `cloud.toml` then gave a median of 3.1 ms and a headline of 5.6 with one anchor to a site,
where the simulator had 3.2 and 4.8 to 5.4.

The hard part is 20,000 hosts, or 400,000 packets a second. `harrowgate-lan.toml`, on 32 vCPUs:

| relay for hosts | packets a second | held too long, median | headline |
| --- | --- | --- | --- |
| 4 threads on one socket | 389,000 | 20 ms | 24.6 ms |
| 8 threads on one socket, other programs on 20 cores | 269,000 | 25 ms | 31.1 ms |
| 8 threads with a socket each, other programs on 12 cores | 403,000 | 1 µs | 5.26 ms |

We first blamed the cost of waking agents, and added threads. A profile put an eighth of their time in
sending, and most of the rest in `ppoll` and `recvmmsg`: each packet woke every thread, and all fought for
one queue. `SO_REUSEPORT` gives each thread its own. The relay takes a quarter of the cores, so agents
share processes in such a run.

## Inside a quick site: socket filters, and a mark

`pidfd_getfd` lets a parent borrow a child's socket, and anyone may attach a classic BPF filter to a
socket. The kernel then drops packets before the daemon sees them.

Filters see only what arrives. To make one server mute by source address, the filters of all 5,000 hosts
of its site must change, and that took 138 and 168 ms (on a busy machine): about as long as a poll, and most of
a takeover. So a mute node *marks* its packets instead: the lab sets `IP_TTL` to 1 on its socket, and
receivers carry a filter against that mark from the start. Muting a server is then a change to that
server alone. Servers only ever answer, so isolating a node in both directions needs no change to any
other host either. Deaf hosts still need a filter each.

| also considered | why not |
| --- | --- |
| `LD_PRELOAD` around `sendmsg` and `recvmsg` | Instant, and no gap at a restart. But it runs inside the daemon, and the agent is linked statically |
| sockets opened by the lab and handed down | The product would need socket activation for the lab's sake, and the lab a descriptor for each host |

What it costs: a restarted node is unfiltered until the lab finds its new socket, and Docker's default
profile refuses `pidfd_getfd`. So the lab touches no socket unless a scenario needs it, and a whole site
is isolated at the relay. The demo runs without it.

## Disks

The server is linked dynamically, and a slow disk is not a matter of microseconds, so here a preloaded
`fsync` is the simple way. It reads its orders from a shared file, and counts fsyncs for the report.
