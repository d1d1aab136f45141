# `status` named a command that timed out

Found by a tester of the operator's tools, a model. With two of three servers lost, `recover --down-for` exited 3, and so did its repeat.

**Cause.** That word is done only once a frame is made, and a lone survivor makes none.

**Rule.** `status` names `--down-for` only if some site could give time without the silent members, and otherwise a plain `recover`.
It still names it where enough servers answer but none has the time, since hosts may yet hand that back.

**Cost.** None.

**Tests.** The case of this name.
