# What broke first at 20,000 processes

The first run of `metro.toml`, with a process for each host, gave no wrong read. It failed with 14
takeovers where 4 are allowed, gaps of up to 5.8 s between frames, and a third of the stamps. Compilers
were running beside it, at nice 10. The same lab passed on a machine of its own, so it was tempting to
blame the compilers and stop. But a lab that turns any other load into a product fault is of little use.

## 1. The relay lost its core to niced compilers

The lab pinned relay, servers, stampers and agents to separate cores, and the relay spun at nice 0.
A profile of the whole machine gave it 15% of one core, and its median packet left over 2 ms late.

The cause was autogroup scheduling. Each session gets one share of the machine, spread over its runnable
threads, and nice counts only inside a session. With a thousand or more runnable agents in the lab's
session, the relay and each server weighed next to nothing against any process of another session.
Lowering the agents' priority, the first plan, can't help with that.

A session for each agent would mean 20,000 scheduler groups, and was not tried. A process can join a
session only by being born into it, so agents are now started by *wardens*: 500 hosts each, each in its own
session, taking orders through a shared file. Servers get sessions too.

| `metro.toml`, beside compilers (the load differed from run to run) | before | with wardens |
| --- | --- | --- |
| takeovers | 14 | 4 |
| longest gap between frames | 5,776 ms | 311 ms |
| headline half-width | 3.90 ms | 0.64 ms |
| start-up | 29 s, and 12 s in another run | 6.9 s |

Wardens also removed a second fault. The lab looked for dead children every 5 ms, and `waitid` walks
the list of all of them: `wait_consider_task` led its profile. And a fault on 5,000 hosts no longer holds
up the thread that times the other faults. Packs (many agents in one process) take the same orders, so
the rest of the lab no longer cares which it has.

## 2. The lab's own measuring looked like a storm

With wardens, hosts' requests in the second after a takeover read 89 to 126% of normal. The thread that
reads the pages' counters shared cores with the agents and ran late, which moves requests from one second
into the next. It now has cores apart from them; on a quiet machine the figure is 99 to 103%.

## 3. On two cores, the servers starved the relay

`metro.toml` with 1,000 hosts on two busy cores had no steerer for the whole minute. The relay had the
same priority as 48 servers, and held its median packet over 100 ms; elections then timed out and
filled the cores with more elections. Without root nothing can be raised, so on a crowded machine
servers are lowered by 10 and agents by 13.

That was not enough with a process for each host: 1,000 of them took 17 CPU seconds in 22, and the run had
5 takeovers. In packs they took 5, and the run had the one takeover that it should. A sleeping agent
has lost its caches by the time it wakes, and its profile is flat. So the first guess, 1,000 processes to
a core, became 700, with two cores set aside.

## Still open

- Before wardens, one start-up on the starved machine ended with a host that had no reading for 30 s.
  It has not come back, and its cause is unknown. The message now includes the agent's own diagnosis.
- The relay's threads for hosts' traffic stay in the lab's session. On a machine that others load
  heavily, hosts of a site without servers get their first reading through a starved relay.

## The lab's own limits

These were measured before release 0.1.0.

| | measured |
| --- | --- |
| the relay's excess delay on 32 cores | median 0 to 3 µs; p99 48 to 281 µs |
| the same on two cores | median 13 to 42 µs; p99 0.5 to 0.9 ms |
| making 5,000 hosts deaf, or hearing again (on a busy machine) | 138 to 168 ms |
| making 3,000 hosts mute, or heard again (on a busy machine) | 55 to 67 ms |

A site without servers syncs through the relay, so there any stall of the machine shows as width. With
other programs on 17 to 19 of the cores, 2,000 such hosts failed the 5 ms check in both of two runs, at 81
and 132 ms. With those programs gone, their widest read was 2.8 ms.
