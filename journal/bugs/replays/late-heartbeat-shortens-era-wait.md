# Late heartbeats began an era beside hosts that could read

A tester of the recovery, a model, found both. Servers that waited for an era were stopped, and copies of them began one. The originals then
started again, out of those hosts' reach, and got heartbeats from before the move.

- One carried the old count of the wait. An era began after 11 s of 41, and 2,849 reads were out of order by up to 266 ms.
- One carried an operator's word that the followers had never received. An era began at once: 2,814 reads, by up to 248 ms.

**Cause.** The count was no longer read from a note, but was still taken from any heartbeat at the server's own position. And any entry that
admitted a loss proved a process, so the next election kept that entry's word.

**Fix.** Both need the evidence that proves a process for frames: a majority has confirmed an entry that came after its start. For the
count the server must have its seat too, since an old disk makes any old entry look new.

**Cost.** A server that restarts from its note during the wait counts from 0 until the next entry. If the steerer then fails too, and
too few others hold the count, the wait begins again.

**Left.** Two late entries, of which a blocking set had received neither, the first with a loss and the second with a word, would still
keep the word. To close that, a vote must say which of the two proofs it has.

**Tests.** `tests/cases/replays/late_heartbeat_shortens_era_wait.py` and `late_heartbeat_revives_word.py`.
