# An empty value counted as an option that was left out

Found by the tester who ran a trading day by the manual, a model. `order --pair "" t1` checked the whole ledger instead,
and exited 0, which means "before". `--stamp-field ""` and `utc report --from ""` were dropped too.

**Cause.** CLI11 leaves an optional unset for an empty value, and many options use empty text for their default.

**Fix.** One check after parsing refuses an empty value in any command, except for `--timescale-field`. `--option=`
counts as one, where it used to take the next word.

**Cost.** A script that passes an empty value for the default must leave the option out.

**Test.** `tests/cases/ledgers/pair_with_empty_id_exits_before.py` and
`tests/cases/installation/own_failure_exits_as_an_answer.py`.
