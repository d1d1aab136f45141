# `utc convert` skipped blank lines

Found by a tester of UTC, a model, by reading. A column with a NULL gave a line too few, so each later bound stood beside the
wrong stamp. 0.3.0 did so too.

**Fix.** A blank line gives a blank line, or nulls under `--json`. It doesn't change the exit code.

**Tests.** The case `convert_skips_blank_lines`, and `UtcLog.EveryFormOfAStampIsTaken`.
