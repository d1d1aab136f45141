# Rebuilding the first servers founded a second cluster

Found by a tester of the operator's tools, a model. Three removed servers were rebuilt by the runbook. Their folders
still held the `state` from `init`, so they went on among themselves. `member add` and `status` then spoke to them and
exited 0, and reads went back 80 s.

**Cause.** No command took that file away. The commands also chose among servers by epoch, and a stray's is the
higher.

**Fix.** `member add`, `member remove` and `recover` move the unused `state` of a server that is no member to
`state-from-init`. A status now carries its register's history, and a command follows the history that prevails. Its
first look also waits for seeds outside the roster, since only those can show strays up. The file is kept, as the last
resort when every disk is lost.

**Cost.** 250 ms more for each command while `admin.toml` names a dead server that is no member.

**Tests.** The case `member_add_hands_out_founding_record`, and `FoundingRecord.*`, `OperationTest.Shows*`.
