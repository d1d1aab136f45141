# A command gave its change to a stray

Found by a tester of the core, a model. A removed server was set up again from the files of `init`, and `admin.toml`
still listed it. Most changes exited 0 and never reached the cluster.

**Cause.** The command chose by epoch, and ended its look at the first majority, which a lone stray is.

**Fix.** The rule of [member add hands out founding record](../membership/member-add-hands-out-founding-record.md).

**Cost.** None besides.

**Tests.** The case `command_prefers_stray_to_cluster`, and `OperationTest.Shows*`.
