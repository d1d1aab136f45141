# Copies of one running machine have one vote

Found by a tester of the fixes to the time core, a model. Six sound hosts with one boot id never gave rebooted servers
the time. In 0.3.0 they did.

**Cause.** [A voter is now a boot id](bug-one-machine-three-votes.md).

**Open.** The rule stays, since the old one gave wrong spans. Nothing was tried to tell copies from containers.

**Test.** `tests/cases/clocks/snapshot_clones_have_one_vote.py`, which is expected to fail.
