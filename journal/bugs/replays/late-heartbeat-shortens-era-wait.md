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

**A second fix.** The first excepted entries with a word from those that prove a process. That was a condition, and left two holes. Two late entries, the first
with a loss and the second with a word, still carried it through an election. And a follower acted on a word with no election at all: one late heartbeat
with `--trust-hosts` let it take the time from a single host. A test of the quorum showed the word standing at both followers.

The rule is now that a word belongs to one term. Every election drops it, and a follower goes by it only once a majority has confirmed that term since its own
start. The exception is gone. If the steerer dies in the second before the word takes effect, `recover` says that there is no time yet, and must be given again.

**Tests.** `tests/cases/replays/late_heartbeat_shortens_era_wait.py` and `late_heartbeat_revives_word.py`, and `tests/quorum/word_test.cc`.
