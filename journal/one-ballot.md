# One ballot for the hosts' vote

## The problem

Whether a reply could vote was a flag, `Source::fresh`, which three files wrote in five places. The nonce, the time of sending,
the floor and the number of sources lived in `Pool`, beside the ranking. So a change to whom a host asks could break order, and
the manual's claim that only `Trust` and `Keeper` bore on safety was untrue. Remote reads had a second vote, with rules of their own.

## Options

| option | why not, or why |
| --- | --- |
| Make the vote's fields a private base of `Source`, and leave the sources in `Pool`. | Not built. By estimate it is 200 lines shorter, since nothing is noted twice. But policy would still own the list of voters: it could put a server of another site in a pool, or discard the votes of one pool and forget the other. |
| A ballot in each pool. | Not built. What discards votes is news for both sites, so the caller would again have to remember both. |
| **One `Ballot` for the host.** It holds `Trust`, each site's members, floor and number of sources, the requests, the votes and the waiting edges. | Chosen. It knows nothing of `Source`. Policy keeps its own note of when it asked, and a wrong note costs only width. |

A reply's directory must be taken after `Trust` has seen the reply and before it votes, and whether to take it is policy. Two calls
would let a caller skip the second. So `receive` takes a callback, which only says whether to take the directory and which known servers stay.

Only `Ballot` can construct an `Agreed`, and `KeptSpan` narrows by nothing else. One test calls the ballot at random for 200,000 steps,
with a liar in each site, foreign servers and replays, and finds no wrong result. It catches four planted bugs.

## Was behaviour kept?

| step | check | result |
| --- | --- | --- |
| the ballot | the simulator's digest, on 342 scenario files and 1,000 seeds | all 1,342 equal |
| the same | remote reads, which the simulator doesn't make: a digest of requests and results over 2,000 seeds of 40 reads, with loss, delay, liars, changes and eras | all equal |
| remote reads take the ballot's result | the same | 296 seeds differ. Of 80,000 reads, 69,402 ended, against 69,435. None was wrong on either side |
| floors, `Teller` and names | the simulator's digest, on 363 files and 1,000 seeds | all 1,363 equal |
| memory and `Pool`'s loops | the same | all 1,363 equal |

The two votes differed, but in no way that gave a wrong answer. A remote read kept the vote of a server that had since said it had no time,
or had left the directory, and a vote from one site erased the other's. Now they differ only in how a reply becomes edges, and in how long a vote lasts.

## What it cost

| | before | with the ballot | in the end |
| --- | --- | --- | --- |
| lines in `agent` and `client` | 4,002 | 4,276 | 4,305 |
| millions of instructions in agents: 100 hosts and 12 servers for 45 s | 1,023 | 1,130 | 1,011 |
| memory of the simulator with `bench/agent/overload.toml` | 511 MB | 578 MB | 564 MB |

The aim was no more lines and no more memory, and both were missed. The ballot lists each server a second time. The second vote was only 34 lines, and a boundary has to be declared: the ballot's header alone is 180.

The first guess for the instructions was that looking a vote up wasn't inlined. Inlining it left the 10%, which is spread over lookups by id where there had been a flag.
It was won back elsewhere: `Pool` went through its best servers with a filtered view, and a plain loop saved 119 million.

## Floors

"This round trip beats the floor" stood in eight places. It is now `short_of_floor`, and each caller names the tolerance that it had:
none, 200 ns between servers, a read's margin of 10 µs for a host's vote and a floor's trial, and a 64th of the round trip for ranking. Whether four are needed was not tried.

## The list in `.ci/layers`

It follows includes through headers, but not from a header to its source. That would bar every user of the quorum, whose `membership.cc` includes the order of succession.
Ten sources still hold both safety and policy, and are on neither list. The worst case is the servers' `Polls`, listed as policy, which chooses whom to ask and matches replies, as `Pool` did.

## Seams

- **A schedule.** `Ballot` holds no timer and `Keeper` starts no round. A schedule needs only `Finder::ask` and `turn_round`, and any moment is safe for either.
- **An era for each scope.** A vote, a result and the waiting edges are kept by scope. What is still shared is `Trust`'s one era with its rates, `Ballot::discard_votes`, and `Keeper::follow`.
