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

The test machine's kernel has no bonding or 802.1Q. So the refusals have run only on made-up lists of interfaces, and on
two veths with one address. That is why these settings are refused and not served.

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

A cut within a memory page causes no fault at all, and only zeroes the rest of it, so the page now ends in a mark that the
writer checks.

The server writes its note with `pwrite`, and must stop if it can't. It reserves 64 KiB of each slot. Whole slots would
take 2 MiB a server, and a container's `/dev/shm` of 64 MiB would hold only 31 local ones.

Segments said "unknown" at each stop and start, on which their readers exit. Now a stop leaves them as a kill does. The
price is that for up to 5 s after a stop nobody watches for steps of the wall clock.

## A reader of an emptied page

A reader died of SIGBUS, until [the library took a handler after all](bugs/library/cut-page-gives-wrong-span.md). We had looked twice
for another way, and three promises of the API together leave none:

1. A read makes no system call. So it must touch memory that it shares with the agent.
2. A reader never waits for the agent and holds no descriptor, and a read-only mount of the folder is all that it needs.
   So that memory is a file with a name in the folder.
3. The agent has no privileges. So it can't stop root from cutting that file, and Linux signals whoever touches the lost part.

| option | what it gives up |
| --- | --- |
| Seal the file against shrinking | It can't be done. A tmpfs file refuses seals with `EPERM`, also from `O_TMPFILE`, and linking a sealed memfd into the folder gives `EXDEV`. |
| `MAP_PRIVATE`, or `mlock` | Neither helps. Both readers died, even after writing to their copy. |
| A lease, to hear of the cut first | Refused while anyone has the file open for writing. |
| `pread` at each tick of the coarse clock | The first promise. |
| Hand out a sealed memfd over a socket in the folder | The second. A reader needs an answer from a live agent, and again after each restart, which it would notice only once its spans had gone stale. The agent would also serve every local user. Not built. |
| System V memory, which can't be cut, named in the page | The second. No container sees it, nor does the host past the unit's `PrivateIPC`. A seccomp filter that doesn't expect `shmat` would end callers that did nothing wrong. Not built. |
| A SIGBUS handler in the library | It belongs to the whole process, which Go, Java and PostgreSQL manage themselves, and it can't be safely unloaded. |
| `chattr +a` on the page | The third, and "deleting it is safe". It works: `: >`, `truncate`, `cp` and `rm` were all refused to root, and a reader made 26,796 reads through them and an agent's restart, with none refused. |

The last is in the manual, for those who want it. It is not in the unit, because a flag that outlived a rollback to the older
unit would keep the agent from starting: an outage of our making, to prevent one that takes root's mistake. The commands
were run by hand, and not under systemd.

## Packages

The usual split is `spanclock` depending on `spanclock-host`. Then `apt install ./spanclock_*.deb` alone would fail,
and so would the container image's recipe. So `spanclock` keeps everything and upgrades as before, and `spanclock-host`
is a subset that replaces it: 3.4 MB against 7.0, without libxdp and libbpf. CPack puts a component in one package only,
so each package has a CPack run of its own.
