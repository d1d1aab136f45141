# The field's words

**Problem.** `src/protocol/quorum` is Raft with a log of one entry, but someone who knows Raft couldn't see that: it spoke of
offices, canvasses and charters. Across the tree, "leap", "witness" and "floor" each meant three things.

Users already knew steerer, epoch, roster and seat, from commands and metrics. Calling them leader and term inside would
have given each thing two names, so they stay, and `quorum.h` says once what they are in Raft. Older entries of this
journal use the words on the left.

| was | is |
| --- | --- |
| office | `Leader` |
| poll, canvass, ballot | pre-vote, `VoteRequest`, `VoteReply` |
| charter; changing | `Configuration`; joint |
| mandate; witnesses; order | `ElectionKind`; blocking set; forced election |
| heir; loyalty; guest | successor; stickiness; learner |
| learner, link, desk, errand | `CatchUp`, `Transport`, `AdminHandler`, `Operation` |
| memory, testimony, lineage | `HardState`, `KnownSaved`, `ChangeHistory` |
| hearsay, reckoning | high-water mark, wall estimate |
| leap of epochs | recovery epoch. A leap is now only a leap second |
| witness, for a peer that gives the time | source. The witness is the CPU's cycle counter |
| floor of an era; floor and ceiling of a pin | its start; `lowest_latest` and `highest_earliest`. A floor is a link's least delay |

The simulator is deterministic, so it shows that nothing else changed. After the renames in `src/protocol/quorum`, and again after
its classes were split, 300 swarm seeds gave the same totals of frames, takeovers and reads (8.46 million) as before.

`Election` is still one class in four files. Following, voting and campaigning share the last steerer heard and the timers
for standing, and each of them ends the others. Only the inquiries and the order of succession came out cleanly.
