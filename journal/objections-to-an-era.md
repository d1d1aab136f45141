# Objections to an era

## The problem

Eras and `recover` had 94 bugs. `decide` was pure, but one constructor set eight numbers, each by its own rule, from disks, hosts' files, hosts' clocks and the operator's clock.
Three of those rules moved the era's start. A review proposed that evidence may hold an era back and never date one, and that an operator end the hold by naming a time. It expected 300 lines less.

Two conditions came with that. Whatever came back unattended must still do so, and no run that was in order may go out of order.

## The rule

The servers propose an era by their own disks and wall clocks. Each kind of evidence is a function of that proposal, and gives one time that the era must not begin below. The era begins when its start has passed them all.

That needed one observation. A clock runs on and a stored frame stands still, and the old code had a rule for each pairing of those with the date and the bound.
But a clock matters only at the instant when the last read ends. Taken at that instant, every piece of evidence is a fixed time, and one comparison serves.

## Where the three demands conflict

| | the servers' clocks say 1970, and three hosts' are right | so |
| --- | --- | --- |
| run 1 | The disks are the last ones. | The era must begin unattended, as it did. The date won't pass the hosts' clocks for 57 years. |
| run 2 | The disks and the hosts' data folders are a day old. | The era must begin above the hosts' clocks, as it did. |

The servers hold and hear the same in both. So here the hosts must date the era.

| option | outcome |
| --- | --- |
| Wait for an operator. | The review's design. A dead battery in each server would need a person. |
| Begin at the disks' bound. | Run 2 goes back by a day, inside the written assumption. |
| Let hosts stand in if the date was behind a frame when the count began. | That is nearly the old rule. It dates eras that a few more minutes of waiting would have kept at the date. |
| **Let them stand in only if the date is still behind a committed frame when the count ends, and under no word.** | Built. |

The sample of 31 clocks therefore stays, and with it most of the lines that were to go. **The rule is no shorter than before.** With the new flag and the messages for `status`, and less what they replace, `src/protocol` grew by 95 lines.

## Old against new

A throwaway program ran both versions of `decide` through 200,000 drawn outages, to the start of the era. It drew the disks' age, the length of the outage, slow servers, wrong hosts,
a missed lead, stale and corrupt files, and the word. Most of those runs are far outside the assumptions.

| of 200,000 | unattended | on a word |
| --- | --- | --- |
| runs | 100,069 | 99,931 |
| in order before, and not now | 0 | 0 |
| out of order before, and in order now | 31 | 177 |
| an era began before, and none does now | 0 | 0 |
| it begins later, by under an hour | 3,162 | 3,685 |
| by more | 119 | 148 |
| it begins lower, by at most 28 s | 401 | 54 |
| it leads the servers' wall clocks, before and now | 17,045 and 14,932 | 10,242 and 8,284 |

The table is from a seed that was not used before. The later starts that we looked at all waited for a missed lead.

Its first run showed eight starts that were newly out of order. All were the program's own: it stepped past the old version's start. Once mended, it showed a real difference.
Where hosts stood in, the new version began up to 50 s sooner and lower, as it no longer waited out the saved horizon. It does so again.
It also found that the objection of a long lead lapsed during a long wait, because the test for it allowed 2% for the counters. That test allows none now.

## What it costs

- A lead that hosts remember is waited for, second for second, where it used to be added to the date. So hosts whose clocks were slow no longer put an era ahead. That known issue is gone.
- After a restore that missed a true lead, `--no-host-survived` no longer begins the era within a minute. It takes `--not-before`, or the wait.
- A named time that is ahead of the date spoils earlier backups, as any lead does. The model shows that as `BACKUP_SURVIVES_A_LEAD`, and `recover` says so.

## The named time

| option | outcome |
| --- | --- |
| A new value of `Word`. | The word travels in heartbeats, and servers of 0.6.0 drop one that they don't know. The time stays with the steerer, whose term ends a word anyway. |
| It only ends the objections, and the word's other waits stay. | After a short outage the operator would need a third flag. A time above all reads is the whole of what an era needs. |
| It stands without `--no-host-survived`. | The operator would have to name a time above reads that are still to come. |
| It overrules everything. | A frame on the disks or in two hosts' files proves the time too low, so that is refused. Clocks and one host's file prove nothing. |

It replaces the way past one corrupt file, which was to silence that host for a minute and vouch for the wall clocks.
