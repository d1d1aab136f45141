# Remote reads never left a site without frames

Found by the tester of hosts and scopes, a model. A site's servers were cut off from the others. Its agents moved, but remote reads widened until they failed.

**Cause.** A read ended with its two near answers, so the contacts' offers always came too late.

**Rule.** A read that servers without frames leave wider than its scope's expected half-width asks all contacts, and waits for them. If its time runs out, it gives the wide span.

The tester proposed to wait whenever frames are missing. Every takeover would then have delayed reads that were narrow.

**Cost.** Such a read waits for the furthest contact, or about 0.6 s for a silent one. After a search in vain, a busy handle asks once a second, and waits again only once a reply has shown frames.

**Tests.** `remote_reads_stay_with_frameless_site`; `FramelessHome` in tests/sync/remote_read_test.cc.
