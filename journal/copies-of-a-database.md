# What a copy of a PostgreSQL database may answer for

## The problem

Testers, who were models, found a dozen ways in which a restored or copied database gave another snapshot than its original. Most had one shape: the database
answered for every time unless something had written a gap, and each new way to copy it wrote none.

## Options

| option | why not, or why |
| --- | --- |
| Refuse every time before a database's first use, unless a dump vouches for it | The dumps of earlier releases vouch for nothing, so they would lose their whole past. A server that joins others could not be read at an earlier time either. |
| End each dump at the closed time | That lags the last commit by up to a second, so a move by dump would refuse its last commits' times. It is what a dump without a clock gets. |
| End it at the clock's present | A jump during the dump would make the copy answer for later times, and stop its commits for as long. |
| **End it at the present once a sync has confirmed that** | Chosen. It costs a dump one poll, 200 ms by default. |
| Trust that a restore is whole | A missing right, an excluded table or a failed `COPY` each gave fewer rows with no refusal. |
| **Carry a manifest, announced by a marker among the stamps** | Chosen. A snapshot needs the stamps, so no copy that can answer lacks the marker. It has each ledger's count of rows, and a checksum if it has generated columns. It [travels among the gaps](bugs/postgres/sound-restore-loses-its-past.md). |
| A checksum of stored bytes | Tried first. Those of users' types hold ids that a restore changes, and those of text depend on the encoding. |
| **A checksum of each row's text, under fixed settings** | Chosen. That text is what a dump carries. |
| **Know the files by the inode and birth of `PG_VERSION`** | Chosen, for backups of the folder and for templates. A false alarm refuses only times that no snapshot here has shown. |

## The cost

A dump reads each ledger twice, and so does the first use of its restore. Neither was timed. A commit makes one more test of a flag, and `read_at` reads one more buffer.

## What is left

- A dump from 0.5.0 or earlier that overlapped no commit has no date, and still answers for later times.
- A snapshot of the whole disk is the same as a crash, bit for bit.
- Tables that are no ledgers are not counted.
