# Reopening a promotion reopened a template's copy too

Found by the tester of clients, a model. A database gave way to an unused copy that `CREATE DATABASE ... TEMPLATE` had made. Its synchronous standby was then promoted and reopened, and a snapshot of [10, 20] gave [10].

**Cause.** The [test for an unused copy](reopening-takes-a-copys-gap.md) went by the server's files alone. On a standby those differ for every database.

**Fix.** `spanclock.instance` also notes the database's id. If the last use was under another, the promotion can't be reopened.

**Cost.** After a sound promotion of such a copy, a superuser must delete the gap. The table has one more column; no release has it.

**Test.** The case `reopening_takes_a_templates_gap`.
