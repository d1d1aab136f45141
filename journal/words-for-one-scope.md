# Words for one scope

## The problem

A scope takes no credit from its disks, so a site that lost power comes back wide: 37 ms after 50 s off, and 216 ms after two minutes off on
a far continent. Three more states end only on an operator's word. And 0.4.0's runbook has one command after a blackout, which must not become one for each site.

## The choice

`recover --site` and `--region` take the cluster's flags. With `--no-host-survived` 5 s after the servers are back, the simulated command returns in 1.13 s, and the site's hosts are
under 0.5 ms a second later. That is so in both cases, at three seeds.

| question | options | chosen |
| --- | --- | --- |
| How does a word for the cluster reach the scopes? | In the register, which every voter reads; or by the command | The command. A word in the register would be read by voters that joined after it was given, and it must be later than their tokens. |
| How does the command learn the outcome? | An offer and an outcome, as for the cluster; or the steerer's status | The status. It already has the ticket, and `status` then shows all that the command knows. A word spends its ticket, so repeats and replays do nothing. |
| Flags for "the old voters are down" and "the servers are unchanged"? | Two new flags; or none | None. The steerer says which it lacks, and the command states that before it asks. |

## What the first runs showed

- **The cluster's word is tested against the hosts, and the scope's wasn't.** Voters now name a host that offers a readable span. The first test of that failed: the command saw the
  countdown from before its word, took the word for accepted, and left before the refusal. A word now clears the countdown.
- **`recover --down-for` left a region at 5.8 ms** that had lost most of its servers with the cluster's majority. The recovery changes the region's voters. The first frame ended the change 12 ms later,
  and with it the only term that could take credit. Such a change now waits to end while its gap is worth 1 ms. The region is at 0.24 ms within 2 s of the command.
- **`--trust-hosts` seemed needless for a scope**, since it has ties. The rolling upgrade then emptied the disk of a site's only server. Its one host was too few to hand the time back, and enough to refute
  `--no-host-survived`, so nothing could end the wait. The flag now travels in the steerer's claims.
- **A region that moved to other sites waited for an era**, where level 3 goes on at once. The old servers had ties, but of an earlier generation. What a tie needs is that any later era shows on a disk that answers.
  That holds in a change of voters, if the old list has been needed ever since the tie. The region now returns at 10 ms after a cut of 28 s, in the same era.

## The judge

A scope's steerer has no epoch, so "a paused steerer's frames are rejected" needed another form: of two committed frames, one was probed after the other was claimed.

At first the judge was to excuse whatever `status` called a wait. Then a scope that waited for no reason would pass. So it works out for itself which voters count,
and a countdown excuses only a scope whose servers have stopped or changed.

The swarm's new cuts found that a site which can send but not hear kept its region unsteered: 17 ms after 10 s, with four of seven voters in reach. Its servers ranked first, and each
of their tries silenced the others. A voter now stops deferring to a server that was given a token and never used it.
