# `--floors-hold-on-all-paths` refused `true` and `false`

Found by the tester of the fixes to hosts, a model. It exited 2, as in 0.5.0.

**Cause.** `add_value` demanded plain digits of every integral type, and `bool` is one. **Fix.** It leaves `bool` out. **Cost.** None.

**Test.** The case of this name.
