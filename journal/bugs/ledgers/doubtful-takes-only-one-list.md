# `--doubtful lists/*` was refused with the wrong advice

Found by the tester who ran a trading day by the manual, a model. All lists but the first were read as ledgers, and the
error spoke of `--earliest-field`.

**Cause.** The option takes one file, since `--doubtful LIST LEDGER` must keep its meaning.

**Fix.** If a record has nothing but a host, the error says that each list needs its own `--doubtful`.

**Cost.** None.

**Test.** `tests/cases/ledgers/doubtful_takes_only_one_list.py`.
