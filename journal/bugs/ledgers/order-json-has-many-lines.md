# `order --json` printed many lines

Found by the tester of the manual and `order`, a model. Every other `--json` prints one line, as the manual says. This
one printed 23.

**Cause.** It was indented.

**Fix.** It is not.

**Cost.** Scripts that searched the text for `"key": value` must parse it, or drop the space.

**Test.** `tests/cases/ledgers/order_json_has_many_lines.py`.
