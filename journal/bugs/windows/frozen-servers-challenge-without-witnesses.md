# Frozen servers challenged sound hosts without a witness

Found by the swarm before release 0.7.0, at seeds 831000694, 840004361, 840005132 and 840005615. [Challenging with no host in step](jumped-host-hides-in-a-stepped-servers-span.md) had brought it in.
A sound host's half-width leapt, from 0.17 to 8 ms in one seed, and it reported a window. No read was out of order.

**Cause.** A server challenged one or two hosts unless a peer's span was ahead of its own. So both silence and a wide answer counted as proof that its counter was sound.

- In three seeds a site's servers froze, and were cut off for the 250 ms in which a far link can prove that. They covered the step and threw their links away. When the cut ended, the far sites' spans were too wide to show the freeze.
- In the fourth, and in `frozen-server-challenges-alone`, one wrong server was cut off from the others of its site.

**Rule: no server challenges by its own counter alone.** A host that kept step is one witness. Without one, every kind of server that could show a freeze must have answered:

| witness | needed if | what it shows |
| --- | --- | --- |
| a peer of the same site | the site is masked | Its span is not ahead. A host can't sync without two servers anyway. |
| a server of another site | any other site gives time | A poll takes no longer than one from before the step did. Any difference raises the edge that a host must be ahead of, just as a host in step does. |

The link is compared whatever the peer's oscillator id, since a peer that covered a step too has a new id and the same counter. After its reboot the difference is huge, and bears nothing out.

| 120 drawn runs each, with one or two hosts at the site, at levels 3 and 4: those that fail | 0.6.0 | before | after |
| --- | --- | --- | --- |
| one of two sites' servers freeze for 2 to 40 ms, and are mostly cut off | not run | 39 | 0 |
| a host jumps as one site's or all servers' wall clocks step | 120 | 0 | 0 |

**Our wrong guess.** We had written that no rule could serve both runs of seed 831000694, and thought of teaching the judge about challenges. That argument looked only at the far site's spans, and not at its counters. The judge is unchanged.

**Not chosen.**

- Challenging only a lead that differs from the step, since a true freeze makes the two equal. A jump can equal the step too, and `only-host-jumps-beside-stepped-servers` has one that does.
- Having the host wait for two challengers. In a site of two, a jumped host sides with the one server that stepped, and only that server's challenge sets it right.

**Cost.** A host that jumps just as its servers' wall clocks step stays wrong for as long as they hear no other site, unless another host contradicts it. So it does if it asks only servers that are no anchors, and have no far links.
That is as in 0.6.0, and [its margin](../../margins-for-silences.md) covers its stamps.

**What stays.** With one site, a freeze of all its servers and a jump of its only one or two hosts give the same packets, so those hosts are challenged. The same holds if hosts were frozen with the servers (`challenge-widens-sound-hosts`).

Tests: `frozen-site-is-cut-off-for-a-second`, `lone-far-server-freezes-beside-one-host`, `far-site-of-two-freezes-beside-one-host`, `liar-is-cut-off-with-two-hosts`, `frozen-server-challenges-alone` and `AfterACoveredStep.*`.
