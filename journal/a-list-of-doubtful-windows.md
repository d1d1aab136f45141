# A list of doubtful windows

## The problem

The page held only a host's latest window. In a trial by a model, a host's clocks jumped twice, and `order --doubtful`, given all that
`why` exported, proved a false order by 49 ms. The deeper fault was that `order` took a missing window for a sound clock. A reboot, a
lost file or a host that nobody asked all looked like that.

## The rule

A stamp proves something only where its host's list says what is known: that time is clear, or in a window. Anywhere else it could have been read at any time.

## How a list says that it is complete

None of these was timed. They differ in what a lost piece does.

| option | when a piece is lost |
| --- | --- |
| Windows alone, as in 0.4.0 | False proofs. |
| Windows, and their count | A lost window shows, but a missing host or a reboot doesn't, and merging changes the count. |
| The unknown past and future as two more windows | It needs no change to `order`, but a list without them looks complete. |
| Windows, and one record "complete from A to B" | A lost or filtered window's line gives false proofs. |
| **A record for each clear time between windows** | Only proofs are lost. Lists join by `cat`. The `order` of 0.4.0 takes every record for a window, and so proves less. |

`--allow-unproved` doesn't accept an unlisted event. Such an event can't be contradicted, so a script that gives 0.4.0's lists would
otherwise begin to pass on ledgers that it used to fail.

The list's end was first going to be the last sync. But a read after that sync, on clocks that went back, has a stamp below it. So
`spanclock doubtful` waits for three syncs, which test every earlier read, and lists nothing as clear without them.

## Where the list is kept

| option | verdict |
| --- | --- |
| In the agent's notes | They have no room. |
| On the servers, for `hosts` to give | Cards are small and are forgotten, and a host's list would have a second way to be incomplete. |
| In a file on disk | It would outlast reboots. But the agent has no folder on disk, and would have to sync before it publishes. Not built. |
| **On the page** | It has 32 windows in 1,152 of the 1,464 spare bytes, and is written only when it changes. When it is full the two closest merge, which gives up the least clear time. |

An agent of 0.4.0 leaves that part of the page as it finds it, so after a rollback a stale list would look complete. It does rewrite the
record of scopes, with zeros in the spare words. So the flag that says that the list is kept lies there.

The slot still has the latest window and the count of jumps, as 0.4.0's library documents. To put the hull of all windows there would
make a program that looks at each new window doubt every stamp since the host's first jump.

## A second way to lose a window

The agent replaced its latest window when the next jump went the other way, or came after a restart, even if that window had no end yet. No list
could have seen it whole. Now any two within 2 s become one, with the largest jump each way.

## What is left

- A stamp is placed by its value alone. If a list is lost by a reboot, a stamp that had jumped forward by more than the time until the next
  list began lies in that list's clear time. Only a saved list, or a boot id in each record, would show it. [`--pair` notices most such losses](breaking-the-hosts-fixes.md).
- A list holds the windows that the agent found. [Some jumps get none](../docs/clocks.md#when-all-clocks-jump-together).
- The library gives only the latest window.

Tests: the cases `earlier_windows_are_lost` and `last_release_keeps_no_list`, `Lists.*`, `DoubtList.*` and `Daemon.EveryWindowOutlastsARestartAndANewPage`.
