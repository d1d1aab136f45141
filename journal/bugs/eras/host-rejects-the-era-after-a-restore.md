# A host rejected a restored cluster for good

The journal had it as a lead, and the tester of leads, a model, showed it. An era had taken its number from a fast wall clock. After a restore the next era had a lower
number, and a host that had been cut off called every server `old_era` until it rebooted.

**Cause.** A site's era expired in a host, but the cluster's never did.

**Rule: any era expires once the host can't read it, and no server has given it for 5 s** (`Trust::expire`), or in a remote handle for as long as a span lasts. A readable time of any era may then follow it.
The host then knows no less than one that has rebooted.

**Cost.** None seen.

Tests: `host_rejects_the_era_after_a_restore`, and `Remote.ALowerEraIsTakenOnceNoSpanOfTheLastCanBeRead`.
