# A model of where time comes from

## The problem

Of 40 safety faults, 21 were in believing one server or in taking time from hosts, and none in elections. Yet elections were
all that Spin checked. The rule "two sources or none" was to replace those fallbacks, and a prototype showed that it held for
one site. It had no second site, no old disks and no `recover`, and two known faults lay just there.

## The shape of the model

| option | outcome |
| --- | --- |
| Extend the prototype, with an age and a count for each node | Not built. It has 1.3 million states with six nodes, and we needed nine. |
| Add eras to `quorum.pml` | Not built. Its searches already reach 4.7 million states with three servers. |
| **Liars with no state, the wait as one step, the register as one variable** | Built. Three servers in each of two sites take 187,000 states. Three and two, with three eras, take 231,000. |
| **A second model for an era's start** | Built. That needs numbers but no nodes: 7.6 million states for 10 ticks, a wait of 3 and two steps of the wall clock. |

A liar that may offer anything at any moment is both stronger and cheaper than one that is tracked. We didn't measure the three
reductions apart. The price of the second is that "no sound span outlasts the wait" is assumed, and no longer derived.

## Where an era starts

Let W be the wait, and the *lead* be cluster time less the wall clock. An old disk looks like a current one, so one formula must
serve both. Each row but the last is a planted fault in `eras.pml`.

| start | shortest failure |
| --- | --- |
| horizon + W, as released | backup, skip the wait, restore, skip |
| the allowance only when the wait is skipped | backup, skip, restore, wait in full while the hosts read on |
| W above the disk's time, carried on by the wall clock | backup, skip, skip, restore, skip |
| max(horizon, wall clock) + W | the same: each skip adds W to the lead |
| wall clock + W alone | current disks, and a wall clock that was set back |
| **max(horizon, wall clock) + W, and no skip until the wall clock has passed the horizon** | none |

Three things can't all be had: safety with current disks whatever the wall clocks read, safety with any backup if they are
right, and a word that always skips the wait. By the first and the third the lead grows by W at each skip, without limit, and
then no allowance covers it. The model gives up the third, which costs only time. With a backup *and* wall clocks that went back
nothing is left that knows of the lost reads, and the model fails there as it should.

## What the rule lacked

Both were suspected while reading the code for the model, and are now planted faults.

- **Servers must be able to read, too.** Servers that are cut off keep unreadable spans of an era that the others then end. After a
  truthful `recover`, or on old disks, they continued it beside hosts of the later era. A sound span that can be read proves that no
  later era has begun, and an unreadable one proves nothing.
- **Liars can be a majority.** With sites of two servers and one, the two liars alone counted the wait. So the count must include
  enough servers of one site, as a frame's pins do.

## Wrong guesses

- **That `--trust-wall-clocks` may take the lower of the two starts,** as the released code does. We copied that into the model as
  harmless, and it failed on the first search. A backup of the *same* era has a horizon that steering has since passed by more than W.
- **That wall clocks which are right now are enough for that word.** A correction after the save is added to the lead, lifts it
  over W, and breaks a later restore.
- **That a vote of unreadable hosts is wrong in itself.** A true median of three spans holds even so, in a search of three and two
  servers, because the result is unreadable unless two can be read. What fails is to let wide spans make up the three and take the
  edges from the rest.
- **That `recover` should refuse when a host has newer frames than the survivors.** After a true loss hosts usually do, and after
  a restore they always do, so it would refuse for ever. The evidence is a basis that *rises* while the servers listen.

## What it doesn't show

The check of `recover` assumes that a host which reaches both sides makes a round while the survivors listen. It shows little more
than that the refusal needs both halves: hosts that ask another site, and servers that heed them. A complete cut, or a majority
that lives but makes no frames, leaves only the operator's word.

`eras.pml` has no widths. Each real outage may add up to twice the refusal limit to the lead, through drift and the carried span's
upper edge. The 3 s of listening cover a few of those, and steering takes them back at β.
