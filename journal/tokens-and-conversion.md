# Tokens, and local commits in a global history

## The problem

A model that built a sharded ledger on 0.6.0 stamped local transactions in the site's scope, which took them from 13.6 ms to 3.8, and the rest in the cluster's. That is wrong, and nothing objected:
with routes of 18 ms one way and 12 back, 392 of 1,256 western commits were stamped below an eastern one that had ended. It also found no way to pass a stamp along a chain of calls in most languages, and no ids without an agent.

## The conversion

| option | result |
| --- | --- |
| Pad by the frame's scope offset, as the study suggested | No. Hosts don't have it, it never falls (125 ms after a restore), and scopes with steerers of their own have none |
| A difference that the host measured once | No. Two scopes may part at 0.5 ms a second |
| **Through real time: the host's two spans now, and the rate limits between then and now** | Chosen. It needs nothing from the protocol, so it holds under any design of scopes that keeps those limits |

The limits hold only within an era, so one function, `rates_hold`, decides whether they hold between the stamp and now.

- My first rule was that both scopes must show the token's era. That is wrong at level 4, where each scope counts its own eras, and two can have one number. The page now says whether the scopes share their eras.
  If they don't, a handle converts only back to where it first saw its scope's era. I rejected a start for each era on the page: it is new state for the agent to inherit, and only level 4 needs it.
- An id is ahead of the time, so most tokens are converted before their instant has come. To refuse those would make every caller wait first. No era begins while a span can be read, so the rule is that both spans must last until then with no further sync.
- A read of all scopes is not of one instant on its slow path. So the call reads twice, and takes the hull.

## The token

It is text only, so each binding passes a string, and no struct freezes its fields into six languages. There is no call that makes a token from a bare time: that would label a stamp of an old era with the present one.
`convert` takes its target from the handle, and gives a token of the handle's own scope back as it is. So there are two calls, and no arguments for scopes.
Fixed widths make a text that was cut short malformed. It has no checksum and no signature: a key would have to reach every program, and the far-future check bounds the harm at twice the limit.

On an overloaded machine, a token after another took 192 to 341 ns in C and a conversion 547 to 1,019, beside 29 to 36 for an id. Their clock reads are about 110 and 170 of that.
I left the rest, since each goes with a message between services. `now` and `next_id` didn't change beyond the noise, in three runs in turn (26 to 44 ns before, 28 to 38 after).

## Global snapshots

I expected that a shard could convert the reader's stamp, wait until the upper bound is past, and read there. That is **not** strictly serializable. The two shards then cut at instants that may be milliseconds apart.
A local commit takes less than that, so one can end in the east after its cut, and another begin in the west before its own. No choice of cuts helps, unless no commit lies near them.

| option | result |
| --- | --- |
| Cut at the upper bound | Tried: the record had a cycle within 2 s |
| Reserve an instant in the future, and hold back local commits that fall near it | Not built. Readers never starve, but local commits pay up to the cluster's width, and a shard needs a floor for each account |
| **Fail if one of the read accounts has a commit within the bounds, and lock after two failures** | Chosen. Local commits pay nothing for a snapshot that succeeds |

With 26 ms one way and 4 back, 16 accounts in each region, these were the medians of eight runs:

| local commit | two-phase commit | snapshot | read that took locks, one in five |
| --- | --- | --- | --- |
| 0.9 to 1.5 ms | 64 to 68 ms | 34 to 47 ms | 223 to 250 ms |

The judge sees only balances, counts of entries and the machine's own clock. With the conversion or the waits taken out, it found a cycle within the first 2 s in seven runs of seven.
With only the local commit's wait taken out it found none in 24 s. Another model, as reviewer, found why: while widths are steady, the converted bounds of any later token reach up to the region's `latest`,
which is the commit's stamp. So the reader counts the commit as too near, and never misses it. Only a span that narrows between the commit and the conversion shows the lack of that wait.
`tests/shards/narrowing.cc` does that on fake clocks, from 20 ms to 0.1.

The reviewer also converted some hundreds of tokens again and again, on two hosts of nine real servers with lopsided routes, and looked for two results that don't overlap.
It went through a power cut of a site, a reboot of a region's servers, a replaced page, a change of regions and its undoing, and a new era. There were none in about 150,000 conversions. Stamps from before the new era were refused.

## Remote handles

An id is one remote read. A handle keeps its last time for all threads, since one atomic is nothing beside a round trip. A commit wait sleeps on the local clock, but only a remote read ends it.
So a commit takes three reads. Remembering the id's span would spare the wait's first, but that one falls within the wait anyway.
