# Checking a ledger of any size

**Problem.** A minute of an exchange is 180 million events in 20,000 files. The check has to be
exact, in bounded memory, at 3 million events a second or more.

## What an order claims

Comparing neighbours is not enough. With spans [50, 60], [0, 100] and [10, 20], each neighbour
overlaps, yet the third provably came before the first. Comparing all pairs is not needed either:
the highest `earliest` and the highest `latest` so far settle each new event. The tests compare
that with all pairs, and the neighbours-only version is a planted bug.

A wrong guess, caught while writing the PostgreSQL example: that commit wait makes the next span
start after the last one ends. It doesn't. It orders the stamps (`latest`), and the next host's span
may still reach back past the last stamp. A ledger of spans then reads as unproved, though the
stamps are in order. Hence `--stamp-field`, which treats a commit stamp as one instant.

## Joining the hosts' files

| option | why not, or why |
| --- | --- |
| Merge the files by `seq` as they are read | Not built. It needs every file sorted and 20,000 open at once, and threads that log out of order break it. |
| A hash table of ids, for `after` | Not built. At 40 bytes an event it is 7 GB. |
| Cut input into 1 MiB blocks, parse them on threads, sort small records externally | Chosen. One mechanism serves `seq` and `after`, in any line order, from pipes too. |

Records hold no text. An event is remembered by block and line, and the few that are shown are
parsed again. Ids are joined on 127 bits of a keyed hash; 64 bits would collide in about one such
ledger in a thousand.

The price is that references are judged one by one, not along chains, which would need the graph
in memory. That can say "unproved" where a chain would show a contradiction, but never a wrong
"proved".

## Several scopes

Once the narrowest shared scope decides each pair, "the highest edge so far" is no longer one number.
The first idea was one pair of extremes for each timescale. That is wrong: the cluster's extremes
would include events of the new event's own site, whose wide spans overlap it although the site's
spans prove the order. So earlier events are grouped by their combination of timescales. One scope
decides between a new event and a whole group, and each group keeps its extremes in each scope. A
cluster has about one group for each site. A test compares this with all pairs.

A record grew from 40 bytes to 80. Timescales are numbered as they are met, so they take six.
Two sizes of record would have spared plain ledgers the cost, but the size would have to be chosen
from the first file. The cost was 15 to 25% with `seq` and `after` (10 million events, a busy machine).

Doubtful windows needed no verdict of their own. Calling a doubtful event "unknown" would leave
every later claim unproved, as each is against all earlier events. But a wrong read was made inside
its window, so the span widened over the window is right again.

## Speed

The first version, on 20 million JSON events in 2,000 files (one run, million events a second):

| cores | `seq` | `after` | `file` |
| --- | --- | --- | --- |
| 8 | 6.8 | 4.2 | 9.6 |
| 2 | 3.3 | 2.1 | 4.2 |

`after` gained least from more cores, because its merge ran on one thread over twice the records.
The hash now picks one of eight sorters, which merge side by side, and that doubled its speed on
8 cores. docs/performance/order.md has
today's figures. In a profile of `seq`, simdjson took about 36% of the time and sorting with merging
13%. Its DOM parser is kept, since it validates the whole line, so a line cut short is an error.

## At full size

Million events a second, on a 32-vCPU guest at a load of 20 to 30. 180 million events in 20,000 JSON Lines files (24.3 GB), on 4 cores:

| `--by` | speed | peak memory |
| --- | --- | --- |
| `seq` | 2.6 to 3.8 | 458 MiB |
| `after` | 3.1 to 3.7 | 538 MiB |

An exchange writes 3 million a second. To keep up with spans in several scopes, use 8 cores: 10
million such events went at 6.3 to 6.7 by `seq`, and 4.8 to 6.8 by `after`. Reading the files is one
thread's work at a time, and so is the last merge of `--by seq`.
