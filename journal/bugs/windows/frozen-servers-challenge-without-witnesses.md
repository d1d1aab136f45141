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

A fifth seed, 901000234, had one server that was still 16 ms wide from a reboot when it froze for 30 ms. Two near hosts were ahead of its span. Four far ones overlapped it, and so showed nothing.
**Three hosts whose spans lie beyond the middle of the server's now show a freeze.** A sound host does that beside a sound server only if the server is much wider than the host, and the time is far from its middle.

| 120 drawn runs each, with one or two hosts at the site, at levels 3 and 4 | 0.6.0 | before | after |
| --- | --- | --- | --- |
| One of two sites' servers freeze for 2 to 40 ms, and are mostly cut off: runs that fail | 0 | 39 | 0 |
| A host jumps as one site's or all servers' wall clocks step: runs in which it reads out of order for 8 s | 4 | 0 | 0 |
| The same: runs in which it reports a window | 56 | 65 | the same 65 |

In one of the latter, a jump of 2 ms at 100 ppm, no build challenges the host: drift has covered most of its lead when the wait ends. It is 0.5 ms wrong after 2 s, and at one seed the judge had ended its excuse by then.
A like run, beside a site 2 ms away, fails that way at 7 seeds of 12, on 0.6.0 as now. The manual allows such an error while the servers are too wide to show it.

**Our wrong guess.** We had written that no rule could serve both runs of seed 831000694, and thought of teaching the judge about challenges. That argument looked only at the far site's spans, and not at its counters. The judge is unchanged.

**Not chosen.**

- Challenging only a lead that differs from the step, since a true freeze makes the two equal. A jump can equal the step too, and `only-host-jumps-beside-stepped-servers` has one that does.
- Having the host wait for two challengers. In a site of two, a jumped host sides with the one server that stepped, and only that server's challenge sets it right.

**Cost.** A host that jumps just as its servers' wall clocks step stays wrong for as long as they hear no other site, unless another host contradicts it. So it does if it asks only servers that are no anchors, and have no far links.
That was as in 0.6.0, and [has since been mended](silent-site-counts-as-a-freeze.md).

**What stays.** With one site, a freeze of all its servers and a jump of its only one or two hosts give the same packets, so those hosts are challenged. The same holds if hosts were frozen with the servers (`challenge-widens-sound-hosts`).

Tests: `frozen-site-is-cut-off-for-a-second`, `lone-far-server-freezes-beside-one-host`, `far-site-of-two-freezes-beside-one-host`, `liar-is-cut-off-with-two-hosts`, `wide-server-freezes-beside-far-hosts`, `frozen-server-challenges-alone` and `AfterACoveredStep.*`.

**Reviewed by another model.** It drew 40 runs with a jump beside a dead far site, 40 with `--trust-hosts` after a challenge, and 40 reboots of all servers beside spares and jumped hosts. No sound host read wrongly within the assumptions.
A site's only host does stay wrong while every other site is silent, as in 0.6.0: that is `lone-host-jumps-while-the-far-site-is-silent`.
Its servers see the same as if they had been frozen beside a sound host, and a challenge would then break that host's promised growth. So the rule stayed, until [we put order first](silent-site-counts-as-a-freeze.md).
