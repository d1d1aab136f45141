# `status` named `--down-for` where it did nothing

A tester of the recovery, a model, found it. The command was accepted, nothing narrowed, and the advice stayed for minutes. That invites a longer,
false duration. It happened after a short outage that followed a long one (42 ms stayed), for a site that returned after the word (20 ms), and after
a wall step at any time after any restart (51 ms).

**Cause.** A server said only whether its frame's gap had any credit left, and a gap stays in the frame for good.

**Fix.** It says how much width the gap can still account for: the drift over the part that no word has covered, less the slew since.

**Tests.** `tests/cases/recover/status_names_a_useless_word.py`.
