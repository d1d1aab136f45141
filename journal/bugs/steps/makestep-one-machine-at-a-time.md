# Steps of the wall clocks, 200 ms apart, end the era in one site

Found by a tester of the clocks, a model. **Not fixed: no safe fix exists.** The manual's advice is corrected.

Three machines, each with a server and an agent, were stepped forward by 2 s, 200 ms apart. All servers ended 1 s wide, hosts
refused, and `status` counted down 17 minutes. The manual said "one machine at a time", and named no pause.

## Two runs that no node can tell apart

Take those three machines, and a fourth host X that is cut off from them from now on.

1. Nothing freezes. The wall clocks are 2 s slow, and are stepped.
2. The three machines are frozen together for 2 s, with their packets. X runs on. After the thaw, their wall clocks are
   stepped at the same readings of their counters as in the first run.

In both runs each of the three sees the same readings of all its clocks, and the same packets at the same readings. So they
act alike. If they go on with narrow spans in the first run, they do in the second, and are then 2 s below what X has
already read. X is sound, and may read for 12 minutes. Nor can they rule X out: hosts need no registration, and the list of
hosts is neither saved nor complete.

So servers must cover the step until a node that did not step has been heard. A peer that has yet to step is such a node only by
assumption: a frozen peer's step comes within 250 ms. Steps 200 ms apart leave each server less than that beside two
such peers. A shorter time would move the gap at which this happens, and give wrong spans after more freezes.

A key that declares "these servers are never frozen together" would avoid it, by giving that protection up. It was not added.

## What works

[The manual's steps](../../../docs/clocks.md#stepping-every-machine) were run under load, with steps of 2 s, twice over. They kept the era and the order of
reads in a site of three, and in two sites of two and of three. A lone site of two lost its time at the first step, unless
three hosts ran on other machines. `makestep_by_the_manual` plays them.

Test, expected to fail: `makestep_one_machine_at_a_time`.
