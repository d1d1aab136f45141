# A signal during Python's `begin` stopped the watermark for good

Found by the tester who replayed other projects' bug reports, a model. About a quarter of 200 writers stuck after one
time limit each.

**Cause.** Python runs a handler just after a call returns. If it raises, the result is dropped, and the program never
learns of the id.

**Fix.** A thread notes its last id, with the frame and instruction that began it. If that object is freed while an
exception is pending at the very same place, the program never had it, and it is ended.

Three simpler rules were weighed, and not tried. Ending every id that is freed is unsafe, since a program may keep only
its text. Checking for signals at the end of `begin` only narrows the window. A wrapper in Python has the same window at
its own return, before 3.11.

A later tester found that Python 3.9 also runs handlers after it has unpacked the pair from `begin_span`. That instruction now
counts as the same place (`python_3_9_signal_in_begin_span_stops_watermark.py`). So do those that load where the id is to go: a fixer, a model, saw
22 of 1,000 writers stick with `job.held = writer.begin()`, and none under 3.11 or 3.12.

**Cost.** Two attribute reads in each `begin`.

**Test.** `tests/cases/library/python_signal_in_begin_stops_watermark.py`, and
`test_only_an_id_that_never_reached_the_program_is_ended_for_it`.
