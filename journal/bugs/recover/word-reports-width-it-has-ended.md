# `recover --down-for` told of a width that it had just ended

A tester of the recovery, a model, found it. The command said that 42 ms was left while hosts read at 0.9 ms, and the runbook then suggests a longer duration.

**Cause.** It looked as soon as the frame was committed, before every server had the new pins.

**Fix.** While a width shows, it looks again, until a look has begun a second after the word.

**Tests.** `tests/cases/recover/word_reports_width_it_has_ended.py`.
