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
| An agent on a server's machine is frozen with it, and would be the first to speak. | One at a member's address counts as no host. |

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
