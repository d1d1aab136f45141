# A recovered stray took every command

Found by a tester of these fixes, a model. `recover` was run on a removed server that no member had as a seed.
Commands that heard both sides then changed only that server, and forgot the others.

**Cause.** They followed the history that would win, but these two never meet.

**Fix.** If one side wins only by a `recover` that gave up a change of the other, and the other still steers, `status`
reports the split, changes are refused, and `admin.toml.seen` keeps its addresses.

The half that is shown is the one of which more servers answer.

**Cost.** No change can be made until one half is stopped.

**Tests.** The case `recovered_stray_captures_commands`.
