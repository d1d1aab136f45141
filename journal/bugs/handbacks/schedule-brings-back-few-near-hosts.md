# The new schedule brought two wrong answers back

**Open.** Both cases passed before 6fb63d44, and are now listed as sometimes wrong. Their limits are unchanged.

## Four frozen hosts of fourteen set a site's time

`few_near_hosts_set_the_site_scope` failed 14 runs of 14, by 3 to 8 ms, against 0 of 14 at 25efe804 on the same busy machine. Two causes are known.

- A host keeps one pair of servers for 1.2 s (`Pool::next_of_a_pair`), and a server counts votes after 0.4 s. So a vote can miss a sound host. This is inferred from the table.
- `count` turns a recent span into one that allows any time, and `with_dissent` drops those. A trace showed two of the three sound hosts dropped so, and the four frozen ones deciding.
  That code is older, and the old agent's timing hid it.

| change | runs that failed |
| --- | --- |
| hosts always take all three servers in turn | 4 of 8 |
| only while a server wants their time | 4 of 8 |
| they then ask every server in each round | at least 6 of 12 |
| recent spans still dissent, and nothing else | 10 of 10 |
| that, and hosts ask every server | 1 of 10 |
| that, and unpaced hosts ask the anchors | 6 of 16 |
| that, and unpaced hosts ask their first three: [the patch](schedule-brings-back-few-near-hosts.patch) | 5 of 16 |

None closes it. The last two also fail the scenario `harrowgate-while-time-leans`, and the others with that dissent weren't tried on it, so none was taken. The missing rule is that a vote
must not depend on whom hosts choose to ask, or when. The simulator has no test that shows this.

## `recover` overlooked a host that got new frames

`recover_after_shorter_takeover` failed once: a false `recover` was taken, although a host reached all three servers. It then passed 8 runs of 8, with an agent
that had one of the trials above. The cause was not traced. A guess is that the host asked the cut-off server too seldom.
