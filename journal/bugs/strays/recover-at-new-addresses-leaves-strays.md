# Servers that were restored on new machines stayed strays

Found by a tester of the last fixes to the commands and the chart, a model. Backups that lacked a change came up at new addresses. After the runbook's `recover`, commands exited 3. No release had this.

**Cause.** `recover` dropped `admin.toml.latest` only if it had seen strays. But until their moves were committed, the servers' roster still had the latest addresses.

**Fix.** Every `recover` that was needed drops the note, and the next look writes it afresh.

**Cost.** None. If the command exits 3 and takes effect later, the file must be deleted by hand, as `status` says.

**Test.** The case `recover_at_new_addresses_leaves_strays`.
