# `member wait-to-stop` went by a stray

Found by a tester of the last fixes to the commands and the chart, a model. In a stall of 3 s only a removed seed answered, and a waiting server was let go as no member.

**Cause.** The command didn't use `admin.toml.latest`, and believed any roster that lacked the name.

**Fix.** Strays count as no answer. And only a roster with a steerer shows that a server is no member, which also guards pods, since they keep no such file.

**Cost.** While nobody steers, a removed server's hook ends after 10 s, with exit code 3.

**Tests.** The case `wait_to_stop_goes_by_a_stray`, and `Stopping.OnlyARoster*`.
