# Weighing the voters

Before every site and region could steer itself by default, its voters had to outlive what the cluster's one steerer outlives. They didn't.
All figures are from the simulator at feature level 4, at one seed. They are the worst half-width in the scope that is hit, in ms.

| fault | a majority of servers | weighted votes | limit |
| --- | --- | --- | --- |
| 7 of a site's 12 servers stop for a minute | 19.9 | 0.13 | 0.5 |
| 3 of 5 stop for 10 s | 3.6 | 0.12 | 0.5 |
| a region of 5 + 3 loses the 5 | 18.7 | 0.37 | 1 |
| a region of 9 + 3 loses the 9 | 18.7 | 0.37 | 1 |

## Who votes

Order needs only that two quorums share a voter. So the choice is about which failures a scope outlives.

| option | result | verdict |
| --- | --- | --- |
| A majority of the servers, and an outsider for ties | the first column | It was 0.6.0's |
| Two thirds, or over a third and the outsider. A model tried this in a study | mends the first three rows. 9 + 3 stayed at 19 | Kept, as votes for the outsider |
| Three chosen voters from each site of a region, as first designed | not built. Two deaths take a site of twelve out of its region. Only voters get a scope's frames, and only they can be its anchors | No |
| **Three shares for each site, which all its servers divide** | the second column | **Yes.** It equals the last for sites of up to three, and the list still names every server |

Votes are the least whole numbers in the right ratio, since rounding breaks the case that matters most: two of three equal sites have exactly two thirds.
Only past 55,440 votes to a share are they rounded.

A first draft weighted a region that is the whole cluster. It has no outsider, so 9 + 3 would have stopped when it lost the 3. Such a region counts servers.

**What it costs.** Without its outsider, as in a cut, a scope needs two thirds. So a site of five needs four, where it needed three, and a region of 3 + 3 + 1 no longer outlives
a site of three while it is cut off. No rule can avoid that: if two of five and the outsider are a quorum, the other three are none.

**The outsider** is a server of the same region if there is one, and then the nearest by declared floors or coordinates. We didn't use measured round trips.
The first lists may be written before there are any, and a far outsider slows frames only while a third of the scope is down.
At first we also passed over servers that didn't answer. That gave a region [two steerers at once](bugs/scopes/restored-cluster-chooses-another-outsider.md).

## Beside release 0.6.0

That release would take 7 of 12 for a quorum, which need not meet 5 and the outsider. So it must never count a weighted list.

- A later field is skipped by old readers, which is the wrong way to fail.
- Padding the list with ids that nobody has makes 0.6.0 count too few votes, which is safe. But it can't give a site's servers different votes.
- **A weighted list has an encoding that 0.6.0 can't decode.** It is written only once all servers are upgraded, and the state file then has format 6. Lists of 1, 2, 3, 4 and 6 servers with one vote each stay as they were.

## Room for the table

The table of scopes had 64 KiB, and changes that might need more were refused. The plan was to shrink the lists. By count they are not the problem: all lists of the largest roster take about 4 kB.
The addresses of 256 removed voters take 43 kB, and each entry about 400 bytes. The largest roster itself takes some 145 kB of the 166 that could be fetched.

So the codec now has long counts, and a configuration may have 512 pieces where it had 208. A server reserves 1 MB for its note, where it took 0.5. The check and its file are gone.
Changes that never end can still add up without limit, and forgetting one would let its old voters steer beside new ones. So a table past 128 KiB takes no new scopes for a while, and refuses nothing.

A count of exactly 65,535 now means that a longer one follows. Release 0.6.0 kept its tables below that size, unless it inherited an overfull one from 0.5.0.

## The table's saves

With saves of a second, removing a server was not confirmed within the command's 5 s at two of three seeds. A change of roster waited until the last table was saved.
It need not, since its own entry carries the table. It now takes 3 to 4 s at all three.

## A site of two

The study's rule, that a scope which can't give time keeps its voters, is built. By itself it doesn't mend the replacement of one of two servers, nor a lost disk:
the voters are a trusted quorum at once, but only one server has a span of the site. The study's 0.9 ms came from its tether. Both cases need the scope to resume from a wider time.
With base pins it does, and is under 0.13 ms from 15 s after the second server is back. At level 4 they stay open.

## After a power cut

All voters restart unsure. We expected to need a new rule for a server that stays dead, and needed none: the cluster's seat makes the others sure.
With one of three dead, and kept, old or empty disks, the site narrows again within about two seconds of the restart, or three if all of the cluster's servers restart. Most of that is the hosts' vote on the time.
