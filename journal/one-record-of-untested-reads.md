# One record of untested reads

## The problem

Six cases made `order` prove a false order, because a host's list called a time clear that no test had covered. Thirty earlier files in `bugs/windows` had each added a place where a list notices a lost span.
A new agent rebuilt what was untested from whatever the page happened to hold, and the simulator had its own copy of half of the rules.

## The rule

A read is untested until it gets a margin or a window. `Lists` is the one place that decides which, for the daemon and the simulator. `ListNotes` on the page has, for each scope, the span at the last test and the highest read since.
A list's tested time moves only when the margins do. A list with no record and no span begins anew.

## The options

| option | result |
| --- | --- |
| A window whenever an agent inherits no span | Not built. It needs the highest read, so a record all the same, and it would give a sound host a window for every such restart. |
| Set a lapsed span aside, as a step of the wall clock does | Not built. Base answers are too wide to clear it, so `doubtful` would wait, and each round would ask two servers, until the scope resumed. |
| Put the record in the page's spare bytes | It takes about 1,200 bytes twice, and the two largest gaps had about 800 and 900. |
| **A fifth part of the page** | Chosen. An older agent shortens the page's header, and the next one zeroes what lies beyond, so a rollback leaves no stale record. |

For the stamps of a host that has lost its memory, see [that bug](bugs/windows/host-without-its-file-lists-a-jump-as-clear.md).
