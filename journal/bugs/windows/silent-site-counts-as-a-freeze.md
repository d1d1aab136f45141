# A silent site counted as proof of a freeze

Found by a reviewer, a model, as `lone-host-jumps-while-the-far-site-is-silent`. Release 0.6.0 has it too.

A site's only host jumps 20 ms, just as its servers' wall clocks step by 60. The servers cover the step, which hides the jump. The other site is cut off, and the host read wrongly for as long as the servers were wide.

**Cause.** A server [challenged a host](jumped-host-hides-in-a-stepped-servers-span.md) only once a poll to another site had shown that its own counter lost no time. So a failure to ask counted as the answer "you were frozen".
A peer that had rebooted did the same, since its new counter made the poll seem hours slower.

**The two runs.** In the second, the host is sound, and the servers are frozen for 20 ms. Nobody in the site can tell them apart, and we had stopped there. But a challenge is safe in both: it costs the sound host width, and silence costs the other its order.

**Rule: only an answer can show a freeze.** A server already waits about 2 s for more hosts. If no other site has shown a freeze by then, it acts as it does in a cluster of one site.
A server that is no anchor has no earlier poll to compare. It leaves the challenge to the anchors while another site answers it.

We drew 240 runs, with 3 to 7 servers and one or two hosts in the site, and 3 to 40 ms of jump or freeze. The rule was written before them.

| the other site | the hosts jump: runs with a wrong span, before and after | the servers freeze: runs in which a sound host widens, before and after |
| --- | --- | --- |
| is well | 0, 0 of 24 | 0, 0 of 21 |
| is cut off for a second | 0, 0 of 16 | 0, 0 of 18 |
| is cut off from then on | 12, 2 of 22 | 0, 22 of 22 |
| has been cut off for 1.5 or 38 s | 6, 0 of 21 | 0, 17 of 17 |
| has no running server | 2, 1 of 20 | 0, 14 of 24 |
| has just rebooted | 0, 0 of 17 | 0, 15 of 18 |

**Cost.** The last column. Such a host takes its servers' span and reports a window, as it already did with one site. It takes a freeze of the site's servers, under three hosts in their reach, and 2 s with no other site.

**What stays.** In all three runs that still fail, the jump equals the step.

- In one, of 40 ms, the hosts are right after 2.3 s. The judge had ended their excuse at 1.5 s, since the servers' falling upper edge narrowed them, which it takes for a sync.
- In two, of 3 ms, nobody is challenged: by the end of the wait, drift at the full bound could explain the lead. The hosts are 0.66 ms wrong after 3.0 s, and 0.09 ms after 3.8 s. That is [the small jump](frozen-servers-challenge-without-witnesses.md) of the earlier entry.
  Challenging a host by the lead that it first showed might end it, and was not tried.

**A second look changed nothing in the product.** We drew 460 more jumps of 1 to 40 ms, at 20 to 500 ppm. In 300 of them the jump equals the step, and the other site is silent.

| the judge excuses a jumped host | runs that fail |
| --- | --- |
| as it does: for 3 s and while its servers are too wide to show the jump, but only until its span has narrowed three times | 7, all within 2.5 s of the jump |
| without that last clause | 0 |
| for 3 s, whatever happens | 3, all within 3.1 s |

In all ten the host is challenged, 2.1 to 3.1 s after its jump. So these draws give a challenge by the first lead nothing to mend, and we didn't build it. The judge is unchanged, since any such change would loosen it.

No rule can end the wait and be right in both of these runs. Each has six servers in the site, and the other site is cut off from 4 s on.

| | the two hosts that ask | the servers | a third host | what is right |
| --- | --- | --- | --- | --- |
| 1 | jump 40 ms at 4 s | have their wall clocks stepped by 40 ms | there is none | to challenge at once |
| 2 | are sound | are frozen for 40 ms at 4 s, and their wall clocks are set right | is sound, and cut off for a while | not to challenge, since the three will outvote the freeze |

Until the third host asks, the site's servers and the two hosts have nothing that tells these apart. We played the second. If that host is back 1.5 s after the freeze, nobody is challenged. At 2 s, a sound host leaps from 1 to 20 ms.
So a shorter wait only moves the failure from the first run to the second. A host could also refuse to narrow by an answer that is far wider than its span. That would hide the first run from the judge, and leave the host just as wrong.

Tests: that scenario, and `AfterACoveredStep.*`. Two expectations of `OnlyALeadThatAnotherSiteDoesNotShowIsChallenged` stated the old rule, and now state this one.
