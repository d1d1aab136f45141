# `--pair` said that a listed event was outside its list

Found by the tester who ran a trading day by the manual, a model. Another event of that host lay between two lists, and
the answer never named it.

**Cause.** Both kinds of event had one mark.

**Fix.** They have two, and the answer names the event in the gap.

**Cost.** None.

**Test.** `tests/cases/ledgers/pair_calls_a_listed_event_outside_its_list.py`, and
`Lists.APairNamesTheEventThatShowsALostList`.
