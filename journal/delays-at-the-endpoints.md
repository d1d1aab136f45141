# Delaying a site's packets at the endpoints

**The problem.** In `harrowgate-lan`, every packet of 20,000 hosts passed the lab's relay. A study took a quarter of the CPU from one part of the run at a time.
The headline was 4.9 ms with none starved, 5.2 with the servers and agents starved, and 7.2 with only the relay. So [the climb](the-labs-own-delays.md#the-climb-in-harrowgate-lan) was mostly the lab's.
A late relay really delays packets, and no product could tell that from a bad network.

| option | verdict |
| --- | --- |
| The kernel's netem | This machine's kernel has none. |
| The relay drops late packets | The study measured 11.7 ms. |
| The study's trial: the agent dates each departure earlier and each arrival later | It puts the lab's network into the product and its protocol, drops the delay between a site's servers, and cuts the delay short if the agent wakes at once. |
| The sender holds the packet | A late sender adds its lateness to the delay, as the relay does. |
| **The receiver holds the packet, and moves the kernel's stamp** | The program sees just what a slower network would show it. Its own lateness is a wait in the socket, as it would be. |

The shim replaces `recvmmsg` and `ppoll`. It is preloaded into servers, and linked into a copy of the agent, which is static. No source of the product changes, so an older release can run on the same lab.
It hides a packet's real arrival from the program, which would otherwise get a free sample of the wall clock just before the stamp.

**What it costs.** A server wakes twice for each request: its CPU rose from 5.5 s to 7.4 in the runs below. So servers get three of the relay's eight cores, and agents the rest.
Agents that share a process wait by `epoll`, and keep the relay. So do small runs, where it keeps up, and faults that need it.

| the same build: two sites and 1,000 hosts on six busy cores, one run each | median / headline, ms | hosts' hop, µs | the lab's own CPU, s |
| --- | --- | --- | --- |
| `--lans relay` | 4.51 / 5.70 | 383 | 5.1 |
| `--lans endpoints` | 4.38 / 4.59 | 291 | 0.8 |

The drawn delays average 300 µs each way. The rest of the relay's hop was its own, so **this lab is about 0.1 ms kinder, and that is no gain of the product's.**
[The comparison of releases](the-kernels-line.md#against-060) has both on this lab.

## An independent check

Another model sent 40,000 packets a second through the shim alone. With a delay and a mean jitter of 150 µs each, the stamps were later by 150 µs at least, 303 on average and 843 at p99. The scenario asks for 150, 300 and 841. No packet came before its stamp.
**With a delay of 20 ms, 41% were lost,** and the receiver spun. The shim held 256 packets at most, and left the rest in the socket although they were still on their way. That limit now holds only while the program has a packet to take, and none was lost.

Then both labs played one site of 5 servers and 20 hosts, with a delay and a jitter of 1 ms. It had a storm, and the steerer and two hosts were cut off. Each run had one takeover. These are two seeds, in ms.

| | loss | hosts' hop | headline | widest host, at the end of its cut |
| --- | --- | --- | --- | --- |
| relay | none | 1.38, 1.39 | 2.32, 2.38 | 3.68, 3.58 |
| endpoints | none | 1.34, 1.39 | 2.27, 2.30 | 3.48, 3.57 |
| relay | 20% | 1.52, 1.49 | 4.06, 3.39 | 4.33, 4.14 |
| endpoints | 20% | 1.52, 1.47 | 3.95, 3.35 | 4.15, 3.89 |

So it imposes what the scenario says, and lacks only the relay's own lateness.
