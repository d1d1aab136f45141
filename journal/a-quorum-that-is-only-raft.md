# A quorum that is only Raft

**Problem.** A review of 0.6.0 found that `Quorum` had grown from 45 public methods to 66, and that over 1,100 lines of its folder were
about hosts, wall clocks and operators. The server learned what had changed by calling `follow_quorum()` in six places, which polled
the quorum and kept copies of its counters. An operator's claim lay in five classes, each of which cleared its own part.

Nothing here was meant to change behaviour. `spanclock-lab digest` hashes every packet and page of a run, and was the check.

## Counts

Other work landed between these steps, so each row gives its own step's difference.

| step | lines of `src/protocol` | of `quorum/` | digests compared, all equal |
| --- | --- | --- | --- |
| before | 35,095 | 8,525 | |
| seven modules move to `recovery/` | -1 | -872 | with the next row |
| `Ready`; the quorum fills in its own status; the transport uses its own time | +71 | +68 | 437 scenarios and 100 seeds |
| the monitor, the pooled reports, the claim, and fields by name | +124 | -182 | 153 scenarios and 20 seeds: all of recovery, eras, membership, replays and handbacks, and the regressions |

`Quorum` had 74 public methods by the time that this began, and has 53. **The aim was to delete 1,000 lines, and the work added 194.**

## Which folder lies below which

Heartbeats and votes carry a `Watch`, so `quorum/` needs that type. `recovery/` used `Quorum`, so a plain move made a circle.

| option | verdict |
| --- | --- |
| The reports' types go to `cluster/`, and `recovery/` stays above | Each module would be cut in two, and a forced election still has to ask the watch for objections. |
| The reports travel as opaque bytes | They are in the middle of 0.6.0's messages, with no length before them. |
| `recovery/` goes below, and knows no Raft | Chosen. Only `Eras` and one function read the quorum. The first joined the server, and the second takes three values. |

`waits.cc` and `recovery_requests.cc` stay in `quorum/`. One explains why an election fails, and the other forces one, so both read
the election throughout. The store still keeps the wall estimate and the era's floor, which are in the format of the disk.

## `Ready`

`take_ready()` compares the roster, the payload, the commit and the role with what it last reported, as etcd's does. Marking each change
where it is made was rejected without a trial: the role also changes by the mere passing of time, when a steerer falls silent.

The review's sketch applied it once in a loop. The server does so after each call that may write the register, since each of the
steerer's three steps must see what the last did. Moving one of those calls would have moved the gossip of clocks by an event.

## The members' reports

`Followers` had twelve functions for the outage's cause, the time waited and the wall clocks, and `Quorum` forwarded eight. `Eras` called all of them to fill
in a `Stall`. Now one pure function, `pooled`, makes the `Stall` from the members' answers. What a server itself knows of an outage is an
`OutageMonitor`, which the server owns.

## The claim

`OperatorClaim` holds the ticket, the order for a forced election, the echo and the word of `--down-for`, in one `optional`. The election
and the steerer read it there, so `withdraw_order` and the steerer's three copies are gone. Two things that no digest reached differ:

- A second `--down-for` no longer inherits the first one's wait for all sites, as it could if no round fell between them.
- A word that a round has refused stays refused, even if that round also begins an era. It used to turn into `done` unless the command asked first.

If two wall clocks are in dispute, the message now names the first by the roster, and not by the order of succession.

The challenge of a forced election stays outside the claim. A refusal repeats it after the claim has gone, so moving it would change packets.

## Fields by name

clang-tidy's `modernize-use-designated-initializers` supplied the names, and only its fixes for more than three values were applied. That
cost 60 lines in `src/protocol`. The kernel's own structs, such as BPF's steps, read better by position, and stay so. The check has no
threshold, so it stays off. The agent, the client, the scopes' files and `cli/` were being changed, and have not been done.

## Where 1,000 lines were not

| looked for | found |
| --- | --- |
| copies of four lines or more in `src/` | none that is literal. Of 402 pairs with the same shape, the 60 longest are lists of constants, fields or options |
| names that nothing uses | one function, `show_rate` |
| code for feature levels 1 and 2 | about 90 lines. They keep old disks from beginning an era too early, or a lone server from being believed, so they are part of opening those disks |
| logic written twice | two checks in `validate.cc`, the reading of a seat's bit, and the making of events: about 30 lines |

These look alike, but to merge them would change packets or bounds:

- `compression` and `delta` are two LZ77 coders, and 0.6.0 speaks both.
- `Ancestries` and `CatchUp` both fetch pieces, with different retries.
- `Gathering`, `Numbering` and `Measurements` each follow chronyd's time, and each draws the line of a move elsewhere.
- `check_rise` and `Quorum::rise_to` both test the members' levels. The first is needed only because an operator may still ask for level 5. Dropping that would save about 45 lines.

So the rest of this code gets shorter only by losing a feature or a format.

## Elsewhere

`postgres/` has no circle since "Break the cycle among the extension's files". A second look, at the functions and variables that each file
uses and not at its includes, found none either.

The cases in `tests/cases/eras` had 18 pairs of copied passages, and have 2. The two examples share `examples/tcp.h`.
