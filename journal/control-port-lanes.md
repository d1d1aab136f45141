# Three queues on the control port

**The problem.** The design gives control traffic its own socket and thread, which protects it from
hosts. It doesn't protect it from a flood on the control port itself. Once that socket's queue is full,
the kernel drops heartbeats at the same rate as garbage, and no speed of rejection in the server helps
against ten times its capacity.

**Options.**

| option | verdict |
| --- | --- |
| One socket, drained fast | built and measured, below |
| A socket filter that drops what lacks the cluster's id | not built: the id is in the clear, and valid status requests pass |
| A connected socket for each member | not built: up to 256 descriptors, and between `bind` and `connect` a socket takes anyone's datagrams |
| Three `SO_REUSEPORT` sockets, and a classic BPF program that picks one by cluster id and source | chosen. It needs no privilege, and a new roster swaps the program in one call |

**Numbers.** `server_flood_bench`, against a build whose program puts everything in one queue (5 s a
flood, 1.1 to 1.7 million a second), and against the real one (10 s, 3.3 to 3.6 million). One run each.

| flood on the control port | one queue | three queues |
| --- | --- | --- |
| steerer, valid | a false takeover | none |
| steerer, garbage | a false takeover | none |
| anchor, valid | the anchor was replaced | kept |
| anchor, garbage | the anchor was replaced | kept |

Hosts stayed under 0.25 ms even with one queue, because a takeover costs so little. The harm is that one
sender can chase the steering from server to server.

**A queue is not enough.** A thread that empties the strangers' queue never sleeps, and would compete
with the reply threads for a whole core. So after each batch that queue rests nine times as long as the
batch took. Status replies under a flood fall from about 90,000 a second to 7,000 to 10,000, which no
administrator misses.

**What it doesn't do.** The sorting authenticates nothing. A flood with a member's forged address lands
in the members' queue; the control thread then still runs its timers after at most 4,096 datagrams.

**A false alarm.** One run showed 32 replies to garbage. The garbage flood had begun right after a valid
one, with new ports from the same range, and 32 is one sender's burst on one port. With a pause of 200 ms
between floods, it has not appeared.

**Keeping a second server out.** With `SO_REUSEPORT`, two servers of one user would split a port's
traffic in silence. We first bound a trial socket without it, closed that, and then bound the real ones.
A server once got "address in use" from its own trial; we infer that the lab's firewall held a copy of
it. Retrying hid that, and left a gap in which two servers could both pass. Now the first real socket is
bound unshared and gets the option afterwards, which Linux honours for those that join. A test for each
flaw fails with the trial socket.

**A dead neighbour.** Powering off 4 of 12 servers on the steerer's LAN caused 19 takeovers in 30 s, and the kernel refused 10,949
datagrams. One that waits for ARP stays charged to its socket, and a neighbour's queue is as large as a socket's buffer. A larger buffer
needs a privilege. A second socket for silent peers would let the dead hold up those that return. So each member
has a sending socket of its own in the port's group, opened when first needed. The sorting program never picks those, so they don't have the
gap that ruled out connected sockets. The same trial then had no takeover and no refusal.

**Ten times the hosts' load.** `bench/agent/crowd.toml` had seven false takeovers in four seeds. We thought of quicker heartbeats, and of
a steerer that turns hosts away. Then we counted the packets offered to each interface in each 100 ms: 95% of its capacity, 102%,
256%, 327%, 263%, 168%, 73%. All twelve servers had the same figures. Once the queues outlasted the hosts' timeout, every host
tried every server, and for 0.4 s over half of all packets were dropped. So the cause lay with the hosts. Since their retries keep
to the pace, eight seeds had one false takeover, and six on slightly later code had none. The election is as it was.
