# A lost site could not be removed at feature level 1

Found by a tester of the operator's tools, a model. `member remove` asked for level 2 first, and the level asked for
the removal first.

**Cause.** Level 1 believes a site of one server, so no change could leave one.

**Fix.** A site may be left to a member that is silent. If the last one runs, the message says to add a replacement
first. Letting the level rise past silent members was rejected, since they may not offer it.

**Cost.** If that silent server returns before it too is removed, it is believed alone, as level 1 believes any site
of one.

**Tests.** The case `level_1_lost_site_deadlock`, and `Unmasked.BelowTheLevelASiteMayBeLeft*`.
