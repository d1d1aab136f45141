# An explanation needs evidence

**The problem.** Two models that used 0.6.0 were sent the wrong way nine times. Each time the last branch of some function, which means "none of the above", was worded as a cause.
The rule now: a message names what was observed, and a cause only if that was observed too. Otherwise it lists the candidates, or says that it doesn't know.

| it said | what was true | the evidence that it now goes by |
| --- | --- | --- |
| "check the seeds and keys", to a replacement | its namesake still ran | members challenge its new address, so they hear it |
| "replace that machine" | it was paused twice | see below |
| "save it as UTF-8" | a rotated log began with a hole | the first bytes: a hole, a byte order mark, or a packer's magic |
| "the servers give no time" | the agent held its first span back | the report has a width, and the page no span |
| "its clocks have stepped" | `why` couldn't open the agent's clock | the read's own error |
| "fewer than three agree" | six agents counted as one machine | none is sent, so it says how machines are counted |
| "coordinates narrow it" | they were set | the settings |
| "its oscillator can't keep up" | a site had just been added | none: the steerer sees only a pin that isn't followed, so it names both causes |
| "no server answers" | the cluster was replaced | the old targets serve another cluster, or are gone since a newer one came |

Reading the other messages found more. `why` repeated a dead agent's last state for good, unless that was `synced`; it now goes by the agent's last look at its clocks. It gave an outage that it had heard of an hour ago as present.
Width beyond the geography was always "left from an outage". An outvoted server's "clock is wrong", though a floor may be. Six alerts' summaries named one of several causes.

**A wrong guess.** We first took any address challenge for evidence of a namesake. But `status` and the transport probe links with the same message, and the quorum's tests showed the new text in place of true reasons. Only a challenge with a random round counts.

## Pauses and rates

A rate covered [two legs](measuring-oscillators.md), so one jump couldn't pass for it. But a jump makes the legs short, and a second pause 1.5 s later filled the other.

| option | verdict |
| --- | --- |
| three legs, or longer ones | Three pauses defeat it, and a bad oscillator shows later |
| start again when the agent reports a jump | A wild oscillator causes such reports too, and would never be named |
| start the leg again where the rates before and after an exchange contradict each other | Chosen. A rate shows between every two exchanges, and a jump between only one pair |

It costs one more exchange in memory for each server asked. Equal pauses between *every* two exchanges still pass for a rate, as do pauses shorter than a round trip.

## The manual's `opencommands`

It named `sourcedata`, which is the request's name. chrony's `conf.c` (at 484d5c5) takes `sources`, and stops at any word that it doesn't know. Neither Debian 12 nor conda-forge has a chronyd with that directive, so we did not see one start with the new words.
The case checks them against chronyc 4.3, and against chronyd itself if that is new enough.
