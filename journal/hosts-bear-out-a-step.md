# Hosts bear out a step

**Problem.** Two sites whose servers were frozen together each saw a step, found that the other had kept step, and cleared it. Every host
was then wrong by the freeze: 100 of 100 seeds of `two-sites-frozen-together`. To the servers it looks just like a correction of every wall
clock, which [must stay free](witnesses-of-a-freeze.md). The two differ only at the hosts, which step in the harmless one.

**Rule.** Servers clear a step only if a host has stepped with them, or the cluster has no hosts. The scenario now fails at no seed.

| option | outcome |
| --- | --- |
| Always cover | Right. But in an earlier trial a step of every machine by 100 ms left 47 ms after 28 s, and one of 1 s ended all reads. |
| Clear, unless a host says that it didn't step | Not built. After a freeze hosts have backed off for longer than the doubt lasts, so silence would clear it. |
| Clear if a host's span doesn't cross the server's | Not built. It needs no new field, but a freeze that is shorter than the two widths hides in them. |
| Clear at once, and let hosts that didn't step cover the step themselves | Not built. The frames in between would pin the wrong time for good. |
| **Clear only on a host's word that it stepped** | Built. A host that steps asks at once, so that word is quick, and silence covers. |

Asking for that word had four ways of making a harmless step dear, or the word worthless.

| trouble | answer |
| --- | --- |
| A server has no hosts of its own. | Polls carry the news. It is an age, dated from when the poll left, so it can't keep itself alive by going round. |
| A host steps first, and is done before the server doubts. | The responder passes up every request that tells of a step, and the kernel answers none. |
| There are no agents, or only those of 0.4.0, which don't say. | Servers know whether any that says has asked in the last 12 minutes. If not, they clear as before. |
| An agent on a server's machine is frozen with it, and would be the first to speak. | It counts as no host: [see below](#which-agents-are-hosts). |

In the simulator, with two sites of three servers and three hosts, and steps of 2 s. Each figure is the worst of 20 seeds, from the servers' step until
the last host has synced under 5 ms again.

| who steps | 0.4.0 | now |
| --- | --- | --- |
| every machine at once | 0.20 s | 0.20 s |
| the hosts 150 ms before the servers | 0.22 s | 0.22 s |
| the hosts 150 ms after them | 0.15 s | 0.35 s |
| only the servers | 0.20 s | 0.44 s to the first sync; servers cover the step until the hosts' vote |

So hosts that step last may now find the servers still in doubt, and wait a poll, as those that step with them always did.
A step of all servers alone now costs as much as their reboot, and so needs three hosts.

**What stays.** One host that is frozen along with two sites clears the step. To wait for those that weren't would make every harmless step wait too.

## Which agents are hosts

At first a server knew a machine by its IP address. In `agent_beside_a_server_clears_a_freeze`, agents on the frozen servers' machines
sent from second addresses and bore the step out: 3,877 reads were out of order, by up to 2 s. What freezes is a kernel, and its name is the boot id.

| option | outcome |
| --- | --- |
| The agent looks for the server's mark, as it does before it serves NTP | Not built, though it was the first guess. The mark is an abstract socket, and so belongs to one network namespace. An agent in a pod would have to say "can't tell", which is every agent under Kubernetes. One outside any container would miss a server inside one, and be sure. |
| A server compares a request's boot id with its own | Not built. The agent asks the site's other servers too, and they would take its word. |
| A server tells the agent that they share a machine | Not built. An agent asks only some servers, and perhaps not that one. |
| Boot ids in the roster | Not built. Each reboot would need a majority, and a new feature level. |
| **Polls spread the servers' boot ids** | Built. Requests had the host's already. No read is out of order. |

A poll names its sender's machine, since nobody polls a server that is no anchor. A reply names up to 12, from a random place in the list,
in 24 bytes each. Each has an age, so that a server's last boot gives way to its present one, and a machine that a server has left is a host again.

An agent whose container mounts a boot id of its own can't tell which machine it is on. It says nothing, like one of 0.4.0, so it bears no step out
and is not waited for. A cluster with only such hosts is left with the rule of 0.4.0, that two sites are enough.

Only the address still shows an agent beside a server of 0.4.0, or beside one in such a container. The same holds for the few polls until a
server has heard of a machine. An agent that is taken for a host then is waited for during 12 minutes, which can only make servers cover a step.
The simulator gives no two nodes one machine, so only the case and `BesideAServer.*` test this.
