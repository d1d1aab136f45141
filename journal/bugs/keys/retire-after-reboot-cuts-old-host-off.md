# After the servers' reboots, `retire` cut off a host of 0.3.0

A tester of the operator's tools, a model, found it, 5 times of 6. The servers were upgraded, the agents not yet, and one host lagged a step.

**Cause.** [A rebooted server's list](retire-after-restart-cuts-host-off.md) counts as complete after two polls, since an agent sees the reboot and sends its card at once. One of 0.3.0 doesn't.

**Fix.** `use` and `retire` go on looking until every card has been due. That wait is no refusal, and may pass `--timeout`.

**Rejected.** Having every rebooted server wait 5 s. `status --check` would fail for that long after each recovery, also once no old agent is left. It may still miss an old agent
for 4 s, which is as old as such an agent's last card may be at any time.

**Cost.** Those steps take up to 5 s longer just after two servers of a site have started. One that has to wait for a node counts the hosts twice in each look.

**Test.** The case `retire_after_reboot_cuts_old_host_off`.
