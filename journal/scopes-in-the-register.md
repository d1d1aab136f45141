# Scopes in the register

## The problem

A site or region that steers itself needs a list of voters that everyone agrees on, and that list must follow the roster. The trial derived it from
whichever roster a server held. So when the majority replaced the servers of a cut-off site, or gave a cut-off region's name to other sites,
two groups pinned one scope, and spans were wrong. [The design](../spec/scopes.md) answers that with joint lists in the cluster's register.
This entry is about how they get there.

## Where the table lives

| option | outcome |
| --- | --- |
| In the roster | Not built. Hosts and commands fetch the roster, and every change of it makes pending requests stale. The end of a hand-over, or a new floor, would have done so too. |
| In the frame | Not built. A frame is lost with a reboot, and starts empty with each era. |
| In the configuration, beside the seats | Chosen. It is saved, fetched by digest, and costs nothing while it doesn't change. As a later field it is absent below level 4, so 0.4.0 computes the same digest. |

## When it changes

The first plan wrote the new lists in the same entry as the roster, with the roster's version as the generation. That needs a hook in each of
add, remove, settings and recovery, and the quorum doesn't know the time, which births and ends need. So the table now follows the roster in entries of its own.
One pure function compares the two, and a generation is the position of the entry that wrote it. That costs one more save for each change.

Two things can't wait for that entry:

- A removed voter's address would be gone with its seat. The entry that drops the seat keeps it.
- `recover` vouches that the servers it removes are down, and that word must not be lost with its steerer. The recovery's first entry strikes them off the old lists.
  Dropping the old list whole would be simpler, but the survivors hold the floor, and must save the change so that the old list can never again answer a roll call in full.

`member remove` is no such word, though it would spare the operator a command. Removing the servers of a site that is only cut off is the very trap.

## Births

A new scope's first frame owes nothing to earlier ones, so it can be narrow at once. That must happen only once.

| rule | what was wrong with it |
| --- | --- |
| The entry is created with its tie | A first frame, a cut before the report, and emptied disks give a second free frame. And a site that starts an hour late finds its tie too wide. |
| The tie is written on a steerer's report, and names that steerer | If all disks go back to `init`, or to a backup from before the birth, the hosts hand the cluster's time back in the same era. The scope is unborn again, beside hosts that read it. |
| The same, but not if the register has come from disks since it last showed the scope absent, unless the cluster's era began after that | Kept. Such a scope goes on from its hosts' spans, or waits for an era. |

Both faults were found by argument, before any run.

## Ends

The design frees a name once cluster time has passed all that the scope's floor allows. A scope that lags the cluster passes that early, and one whose
voters were given up hands over no floor. So the wait runs from the cluster's own horizon, if that is higher.

## What is left

With the old list dropped at once, `rival-servers-added-in-a-cut` has 974 reads out of order. With it there are none, but the site is 11 ms wide after the heal of a 38 s cut.
The design has the old servers give time until they have handed over. They only vote, so the new ones go on from their own, wider spans.
