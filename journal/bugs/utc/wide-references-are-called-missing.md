# `status` called wide references missing

A tester, a model, saw no UTC with `maxsamples 1` (K89).

**Cause.** chronyd then gives a root dispersion of over 5 s, so the refusal is right. But `status` said that it takes two of the three references, and listed three as `good`.

**Fix.** While votes are fresh, it says that the references disagree or are too wide. The manual warns of that setting.

**Cost.** None known. Only a message changed.
