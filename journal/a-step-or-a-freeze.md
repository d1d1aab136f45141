# A step of the wall clock, or a freeze?

## The problem

A machine that is frozen loses time on its counter, and its tools then step the wall clock forward. An ordinary
correction is the same step with no time lost. The next sync tells them apart. But if all servers lose their time
just then, there is no sync, and the hosts that saw the step are the only source of time.

## Options

| who weighs the step | outcome |
| --- | --- |
| Nobody | In the audit, two frozen hosts of four handed their time to three frozen servers, and time split by 2 s. |
| The host: it widens what it hands back by the step, and hands back nothing past the refusal limit | It passed the audit's case and 5,000 seeds. Of 100,000 seeds, 23 had reads out of order by up to 5,000 s, and about 55 more stalled. |
| **The server: the host sends its span and the step** | Built. None of those 23 is out of order. |

The second hid more than we meant it to. Requests are also how servers learn that a host has survived. With the spans
gone, `recover --no-host-survived` met no objection, and a new era began beside the old one. Evidence that is
withheld for one purpose is missing for all of them.

A server has something that the host lacks: its last span on disk, beside its own wall clock. If that wall clock
has measured no gap, there was no freeze, and the host's span counts as it stands. Otherwise it is widened, or has no vote.
For this, a server must not write that record while a step of its own wall clock is in doubt, or a frozen server would
vouch for its frozen hosts.

## What is left

If the servers' wall clocks step with the hosts', as all servers lose their time, the evidence is exactly that of a frozen
site. Going on would be right in one world and wrong in the other, so the servers wait, and `status` names
`recover --trust-hosts`. The swarm draws this about 30 times in 100,000 seeds. We first excused the stall. Having the
simulated operator follow the advice is stricter, since frames are then due a second later.

## A liar that matches the step

A server drops its time when another node is ahead by just its own wall clock's step. In one seed a lying peer was
15.3 s ahead, and the wall clocks then stepped by 16.6 s. Ignoring a peer that disagreed before the step would have
cured it, and broken the case of a correction that comes late. The rule that we had left out is the usual one:
it takes two servers of a site.

## Covering a step once

The swarm found hosts that grew by more than the step, or by the step while they seemed to sync. Each was a disagreement
between the agent and its readers about what had been tested.

| what happened | the rule now |
| --- | --- |
| A step came during a round. The agent added it to the edge but left it untested, so readers added it again. | The agent adds only the steps from before the round. |
| A round from before the step restarted the grace, and the cover came and went. | A step that readers cover stays covered. |
| A host on a lossy path narrowed by edges from different rounds, but had no grace. | That counts as a sync. |
| Answers too wide to test the step still narrowed the lower edge, just as after a freeze. | They are not taken. We first let the span slide, and delayed reads narrowed all the same. |
