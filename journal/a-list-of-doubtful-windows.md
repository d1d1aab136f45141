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

## Why a lost list can hide a jump

Most of this [has since been mended](bugs/windows/lost-list-hides-a-jump.md) by a file on disk.

"A list that may be incomplete proves nothing" can't be had from stamps and lists alone. Take two runs in which a host loses power at 1 s, is
back at 2 s, and gives its list at 8 s. The ledger has one event of that host, stamped 6.5 s, and one of a sound host, stamped 0.6 s.

| run | the host stamped its event | which came first |
| --- | --- | --- |
| `lost_list_hides_a_jump` | at 0.5 s, on clocks that had jumped 6 s ahead | the host's |
| a plain reboot | at 6.5 s, on sound clocks | the other |

Ledger and lists are the same in both, so `order` must answer both alike. A jump has no limit, and every list begins at some boot, so this pair
of runs exists for every stamp in every clear time. None of these was built:

| option | price |
| --- | --- |
| Prove nothing by a list that doesn't reach back to the host's first stamp ever | No list can show that, so nothing is ever proved. |
| Doubt the first minutes of each list | It loses every proof of those minutes, and a longer jump passes. |
| Keep the list on disk | It mends this case, where a sync found the jump before the power went. If the power goes first, nobody ever knew of the jump. Doubting all that follows an unclean stop would then void the host for good. |
| Report windows to the servers | Likewise. |
| Name the boot in each record | It is the only complete answer. But the records are the application's, and a span or an id has no room for it. |

Whoever keeps a ledger often knows which boot wrote what, as from a log for each start, and can check each part by its own list. So
[the manual](../docs/guarantees.md#assumptions) assumes that `order` has every boot's list, and the case stays as one that must end wrong.

## What is left

- A stamp is placed by its value alone. If a list is lost by a reboot, a stamp that had jumped forward by more than the time until the next
  list began lies in that list's clear time. Only a saved list, or a boot id in each record, would show it. [`--pair` notices most such losses](breaking-the-hosts-fixes.md).
- A list holds the windows that the agent found. [Some jumps get none](../docs/clocks.md#when-all-clocks-jump-together).
- The library gives only the latest window.

Tests: the cases `earlier_windows_are_lost` and `agent_of_0_4_0_keeps_no_list`, `Lists.*`, `DoubtList.*` and `Daemon.EveryWindowOutlastsARestartAndANewPage`.
