# Frozen servers resume below later reads

Found by the tester of the core, a model. **Our fix to [unseen steps](stopped-servers-miss-a-freeze.md) caused it.**

One site's servers stopped, and the others steered on and then lost power. The first site was frozen meanwhile. After a true `recover --down-for`, stamps went back 9.6 s.

**Cause.** That fix kept dropped spans on a shelf if they were unreadable, and a long `--down-for` took them up. Its argument assumed that they derived from the last frame.

**Rule: a span that may have missed a freeze is never used again.** The shelf is deleted. In its place, `--down-for` counts as time already waited for a new era. It counts only as far as the date bears it out,
once the servers have listened and nobody can read, and if the old era can't go on.

The tester proposed to take a span up only if its lower edge is past all reads. We didn't: its upper edge may still be false, so the next pin could lie below every valid T of that era.

**Cost.** After such a stop the time comes back in a new era. At level 4, a site or region then needs `--no-host-survived`. A gain: disks of 0.1.0 no longer wait 19 minutes (K138), and `tests/upgrade/stored.py` now follows them until they give time.

Tests: `frozen_servers_resume_below_later_reads` and `Decide.CountsAnOperatorsDurationAsWaited`. The shelf's unit test went with it.
