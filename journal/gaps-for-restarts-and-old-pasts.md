# Gaps for restarts, and for a past from versions 1 to 3

## The problem

Five cases gave a wrong snapshot, and were kept open because [the database can't tell](what-a-database-cannot-tell.md) the harmful run from a harmless one. A study of the open wrong answers, by a model, argued
that it needn't tell: a refusal is safe in both runs. It proposed a gap at every start, and one over any past from versions 1 to 3. Both rules held when built. Each needed more than the study said.

## How a database knows that its server has restarted

| option | verdict |
| --- | --- |
| A new column with the server's start time | It exists only after the update, so the new library would give wrong answers over version 4's tables. |
| Mix the start time into the hash of the files' inodes | A restart is then a copy, and `reopen_last_promotion` reopens it. A start script that makes that call would also reopen each asynchronous promotion. And sessions with the old library would see a copy each time. |
| Shared memory | It needs preloading, which installing doesn't. |
| **A temporary file for each database** | Chosen. PostgreSQL removes it at each start, and leaves it out of backups. A note that is missing or can't be read means a gap. The first use of the new library therefore adds one too. |

The gap's cause is `promotion`. A new cause would need a new `CHECK`, so the update would wait for every reader, and a subscriber at version 4 would stop on such a row.
So the note holds the gap's end, and `reopen_last_restart` goes by that.

A promotion's gap covers the downtime only if the promotion came in the same run. Otherwise there are two gaps: the image may be of a promoted standby that had not been used yet.

## How small the gap is

It ends at the first use, and not at the server's start: a copy of the disk may be started while the original still commits. It begins at the closed time, which only commits and snapshots raised.
So an idle database would have lost all of its idle time.

| option | verdict |
| --- | --- |
| Go by the time in `pg_control` | That is the wall clock, and a crash doesn't write it. |
| One worker that writes the time to a file | A backup that is copied over the folder can leave a newer file beside older tables. A mark must be in the WAL, behind its commits. |
| A worker that stays in each database | It blocks `DROP DATABASE` and templates, and PostgreSQL has 8 workers by default. |
| **One worker that starts a short visitor for each database in turn** | Chosen. Order doesn't rest on it. |

With one idle database, on three cores of a busy machine: the gap began 0.30, 0.59, 0.71, 0.73 and 1.09 s before five crashes. In 20 s the server used 0.19 s of CPU and wrote 1,176 bytes of WAL.

One thing broke: a server that `pg_rewind` has copied from a live source needs the WAL that the source wrote meanwhile. `rewound_primary_changes_snapshot` loses its source at once, and set no scene in one run of five. With a worker that writes four times as often, the rewound server was seen to wait for a consistent state for good. The case now runs without the worker.

## Which past is old

The study's rule needs a way to tell, at version 4, where a past came from.

- **By update.** A database began at version 4 if one transaction made its oldest and its newest table, which `pg_depend` shows. Its stamps are its own if all are above its base. Anything else gets the gap.
- **By restore.** A dump of version 4 doesn't say. Large numbers suggest a database that began under 0.6.0, and going by them would spare most such dumps. But a database of version 3 whose first use came under 0.6.0 has
  the same numbers, so that would have been one more guess. Every dump below version 5 gets the gap, and a dump of version 5 says that it has it already.
- **By subscription.** A publisher below version 5 lacks the function that the subscriber asks, and [a failure to ask](bugs/postgres/unasked-publisher-counts-as-having-no-gap.md) adds a gap.
- **Before the update.** The study overlooked that `former_writer_has_reopened_a_gap` never updates. So below version 4, `read_at` refuses if `spanclock.gaps` ever had a row, whoever may write it. With the gap at the library's first use, that is
  every database that an earlier release made. Version 1 has no gaps, and refuses always.

This deleted the search for roles that may write the gaps, both tests of numbers for a takeover, the reading of a backup's label for a copy, and the waits that only snapshots of versions 1 and 2 needed.
The script from 3 to 4 lost its guesses too. It makes the same objects as before.

## What is left

- A machine that goes back to a snapshot of its memory doesn't restart. It looks like one that was paused. The cautious branch is a gap for every stall and every outage of the clock, in a running server.
- A disk that went back under 0.6.0 left no gap, and a database that began at version 4 keeps that past.
- The new library closes an old past in a database of version 4 only at the update.

## A second model's review

**A snapshot of memory stays undecidable.** The reviewer tried to find a rule, and failed. In one run the machine is saved, takes a commit, shows it, and is restored 200 ms later with counters that ran on.
In the other it is idle for those 200 ms. Its memory, disk, clocks and next sync are then the same.

| rule | why it fails |
| --- | --- |
| A gap for each freeze that the agent finds | Counters that ran on show no freeze. |
| A gap whenever the closer has missed a round | The lost time may be shorter than any round. |
| A gap for each disruption that a VMClock reports | It is safe where there is one, at the price of a gap for each live migration. Most machines have none, so the assumption would stay. |
| A witness on another machine, which each `read_at` waits for | It decides the case, but only with state that is assumed not to go back with the machine. The servers keep none for a host. |

It found four bugs in version 5: [a gap that the update hid](bugs/postgres/update-hides-an-unused-restores-gap.md), [gaps that commits no longer ended](bugs/postgres/closer-keeps-commits-from-ending-a-gap.md), visits that went on after `DROP EXTENSION`, and a worker that never started again once it had ended.
That one left its lock behind, since a process that ends outside a transaction releases only the locks of the users' method.
