# Under a long poll, a host widened seconds after its own jump

Found by a model that played the swarm's files at `poll_ms` 2000 and 5000. Hosts were frozen, and 3 s after they woke the servers lost their majority. Half-widths then leapt by 0.4 ms, in 40 of 40 seeds.

**Cause.** A host whose clocks have jumped takes each answer in place of its span for four rounds. At a long poll those reach into later faults, in which servers may widen faster than the host.

**Rule: on probation, a host polls as by default.** None of the 40 seeds then failed.

**Cost.** Four rounds come early after each jump. Nothing changes at a `poll_ms` of 200 or less.

Test: `tests/sim/faults/steps/frozen-hosts-of-a-long-poll.toml`.
