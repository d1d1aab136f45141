# What waited for one peer stopped datagrams to all

Found by the tester of outside things, a model, in three forms. A dead router in front of 1,000 hosts put hosts on the servers' own LAN past 6 ms. So did 4,000 replays a second, with no key, from two addresses that
answered no ARP. And `recover` timed out beside 24 dead servers on the operator's subnet.

**Cause.** A datagram that waits for ARP stays charged to its socket for 3 s, and one neighbour's queue is as large as a socket's buffer. [An earlier fix](../../control-port-lanes.md) covered only the control port's members.

**Rule: what finds a socket full goes through a spare one on the same port, which is closed at once.** That is in `UdpSocket::send`, so it covers every socket: replies, status, commands, agents, NTP and remote reads.
The kernel's own limit for each neighbour bounds the memory. Replies to requests with a ticket also leave by their own socket, so a flood doesn't make them pay for a spare.

| other option | why not |
| --- | --- |
| Only a socket for ticketed replies | Hosts behind the dead router have tickets. |
| A socket for each peer | It was so for members, and is gone. There are too many hosts, and descriptors ran short. |
| A few sockets, chosen by a hash | Twenty addresses fill them all. |
| A larger buffer | It needs a privilege, and only takes more addresses. |

**Cost.** While a socket is full, each send takes six to ten more system calls. The buffer also no longer limits a server's share of a full interface's queue. A flood that fills the link was never defended against.

**Tests.** The cases `dead_router_stops_replies_to_sound_hosts`, `trickle_of_replays_stops_all_replies` and `recover_times_out_beside_dead_neighbours`, and `FullSocket.StillSendsFromItsPortAndGetsTheReplies`.
