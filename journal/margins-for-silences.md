# Margins for silences

## The problem

A host's clocks jumped 3 ms as it was cut off for 25 s. That [looks like drift](bugs/windows/jump-while-cut-off-no-window.md), so it got no window, and `spanclock doubtful`
listed the whole cut as clear. `order --doubtful` then proved 35 of 35 pairs in the wrong order.

We had argued that nothing can be done, since no node can tell the jump from drift. That is true of the read. But the list need not say which it was.

## The rule

Suppose one jump between two tests of a span. A read before it was right. For a read after it, the counter has been sound since, so the next answer, aged back, holds that read's time.
Either way the time lies in the hull of the read and that answer. The **margin** is how far the hull reaches beyond the read, and `order` pads spans by it.
Several jumps in one direction, or a wild rate, put the time between the same two spans. A jump forward and back doesn't, and stays among those that leave no trace.

## The options

| option | result |
| --- | --- |
| A window for each silence | Not built. No event of a cut is ordered against any other event of that cut, on any host. |
| A margin only for silences over some length, as the study proposed | Not built. Every length has a jump that hides just under it, so "never a false proof" would be false. A poll of 200 ms hides 70 µs, which is more than a site's half-width. |
| Work the margin out from the span's width, in `order` | Wrong. The worst read is the silence's first, which is narrow. Only the list knows how long the silence went on. |
| Bound the jump, and not the error | It costs twice the half-width at every poll, which is 8 ms across a continent. It is kept for where there is nothing better: see below. |
| **A margin for every clear time, rounded up to 0.25 ms** | Chosen. |

With rounding, ordinary polls are one step of the list. On loopback and a busy machine, a sound host listed 28 s in three records, of 0.25, 0.5 and 0.25 ms.
The host of the case listed its cut with 12 ms: 8.75 of drift, and the 3 ms by which the next answer was off. None of its 36 pairs was proved wrongly.
In three more runs of real processes, a host jumped either way in 21 cuts of 1.5 to 6 s, and its agent was restarted in some. None of 675 pairs that were out of order was proved so.

**The cost falls on every ledger that is checked with `--doubtful`.** Two events need 0.5 ms more between them. That is little in the cluster's scope of a wide network,
and several times the spans' own width in a site. A check without `--doubtful` assumes sound clocks, and is as before.

## Details that mattered

- **The answer must be fresh at both edges.** The host's own span may keep an edge from before the jump. So the margin uses the news that matched the span, or the span once both its edges have been bettered.
- **One scope may be tested while another isn't,** as when a host uses a far site. The untested one takes the largest jump that the others allow, until it has answers of its own.
  A restarted agent does the same, since it doesn't know which slots the last one published. So does one whose counter was replaced.
- **A jump back puts stamps before the silence.** Our first form listed the margin from the last test on, and a unit test found one or two reads of each run outside it. The step now begins one margin earlier.
- **A jump that gets a window gets no margin.** Otherwise a jump of an hour would pad the clear time beside its window by an hour.
- **Serial order is not padded.** It is the order of the values, and ids are nanoseconds apart.

## Where it is kept

The margin is a field of each clear record, so a lost line still only loses proofs. A new kind of record would have stopped the `order` of 0.6.0, which ignores a new field.

The page's spare bytes had room for about 17 coarse steps in each scope. We grew it by 4 KiB instead, to format 7. An agent of 0.6.0 shortens the page's header, and the next agent zeroes what lies beyond,
so a rollback leaves no stale margins. Times from before the first margin are printed without one. To list nothing for them would have thrown away a list that 0.6.0 stored.

A full list raises the step that loses least, by margin times length over age. The newest step is spared: it is always short, so it would be swallowed by the silence before it, and so would the next.

Tests: `jump_while_cut_off_no_window`, `Margins.*` of the agent and of the ledger, and `MarginList.*`.

## A second model tried to break it

It ran the daemon's two books inside the simulator, at levels 3 and 4, with one jump of 0.25 to 8 ms beside cuts, pauses, restarts, reboots of the servers, steps and changes of counter.
In 285 of 500 runs some reads were out of order, and none stayed so once windows and margins were applied. With the windows alone, 3 of the first 20 runs did.

It found no rule for the read during a silence, or for a jump forward and back between two syncs: each has a sound twin with the same packets and the same counter readings.
One limit came from reading. A scope with no answers of its own takes the largest of the jumps that other scopes allow, and not their sum, so there a margin covers only one jump.
