# An agent that was rolled back rejected `--data-dir`

Found by the tester of the operator's tools, a model. The changelog says to add that option, which 0.5.0 doesn't know.

**Cause.** The steps for rolling back left it out. **Fix.** They name it, and `helm rollback`. **Cost.** None.

**Test.** The case of this name, which follows the manual. The chart's rollback was not played.
