# A change reached a stray that somebody else had recovered, and exited 0

Left open by [the first fix](change-reaches-only-a-stray.md), and long called undecidable. A reviewer, a model, proposed a rule. A removed server was recovered alone, and was still a seed.
While the cluster was down, a second operator, who had last looked before the removal, changed a setting on that server only.

**Cause.** The second operator's notes show the same after a true `recover` and after one on a stray. The command took the first for granted.

**Fix.** A word counts only on the machine where it was given. A history with a `recover` later than the last change in `admin.toml.latest` is *unvouched*: changes wait, looks warn, and nothing
is noted. `spanclock recover` vouches for it. With no notes, a recovered history is unvouched while a seed outside its roster is silent. [The decision](../../a-word-counts-where-it-was-given.md) has the options and what remains.

**Cost.** One command on each other administrator's machine after a `recover`.

**Tests.** The cases `change_reaches_unnoted_stray` and `second_operator_goes_on_after_recover`.
