# Interfaces and files that fail quietly

## XDP

**Problem.** With four receive queues and one send queue, requests on the other three got no reply: an AF_XDP socket
sends on the queue that it receives on, and the kernel takes the frame without an error. A card that strips VLAN tags
made the program answer on the wrong VLAN. By the kernel's source, a bond runs the program on its members, whose frames
a socket on the bond may not take.

| option | verdict |
| --- | --- |
| Send every reply through queue 0 | Not built. Threads would share a ring. |
| Take only the queues that can send, and leave the rest to the sockets | Chosen: one line, and 200 of 200 requests are answered. The kernel refuses to remove a queue that is in use, so it stays true. |
| Ask the driver for the stripped tag | Not built. It needs Linux 6.8, a program bound to the device, and one of a few drivers. |
| Refuse while `rx-vlan-offload` is on | Not built. It is on by default on cards with no VLAN too, and on a veth the other end decides. |
| Take only the interface's own addresses, and refuse if another interface has its Ethernet address | Chosen. The program picks frames by those two, so that is when it can't tell whose a frame is. |

The test machine's kernel has no bonding or 802.1Q. So the refusal of a bond has never run, and that of a shared address
has run only on two veths. That is why these settings are refused and not served.

## Three bytes too many

A comment said that replies had 32 bytes for later fields, and UTC and the aim took 30. A test of the longest reply
showed 309 bytes, where a leased one has room for 306: it carries its age as well. A server with UTC would have granted
no lease once hosts reported an aim, and nothing would have said so. A longer packet would not be understood by agents of
0.2.0. But every host overwrites a leased reply's `queued_ns` with the age, so the aim now travels there.

## Files under /run

**Problem.** Emptying the page or a ClockBound segment ended the agent with SIGBUS, as did a first write to a segment
in a full folder.

| option | verdict |
| --- | --- |
| Write with `pwrite`, and map nothing | Chosen for the segments: four calls each per 20 ms, and an emptied file mends itself. Not enough for the page, which the feeds read through the library. |
| A SIGBUS handler in the agent that maps zeros and counts | Chosen for the rest. The agent then lets go of the file and takes it over as a new agent would, so readers that didn't read meanwhile keep their mapping. |
| Seal the page against shrinking | Only a memfd can be sealed, and it has no name that outlives the agent or reaches a container. |
| `MAP_PRIVATE` in readers | Truncation removes private pages too. |
| `pread` in readers | A system call in every read. |

So a reader still dies if it reads an emptied page. A cut within a memory page causes no fault at all, and only zeroes the
rest of it, so the page now ends in a mark that the writer checks.

The server writes its note with `pwrite`, and must stop if it can't. It reserves 64 KiB of each slot. Whole slots would
take 2 MiB a server, and a container's `/dev/shm` of 64 MiB would hold only 31 local ones.

Segments said "unknown" at each stop and start, on which their readers exit. Now a stop leaves them as a kill does. The
price is that for up to 5 s after a stop nobody watches for steps of the wall clock.

## Packages

The usual split is `spanclock` depending on `spanclock-host`. Then `apt install ./spanclock_*.deb` alone would fail,
and so would the container image's recipe. So `spanclock` keeps everything and upgrades as before, and `spanclock-host`
is a subset that replaces it: 3.4 MB against 7.0, without libxdp and libbpf. CPack puts a component in one package only,
so each package has a CPack run of its own.
