# After a rolling upgrade, agents took servers of 0.4.0 for feature level 4

The tester of the operator's tools found it, and the tester of leads showed it in remote reads. Both were models. Reads were out of order by 4 ms,
since agents took their site's time from strays, and then the cluster's.

**Cause.** Release 0.5.0 put `own_scopes` in the byte where 0.4.0 sends `accompanied`, which is nearly always set.

**Rule: the byte counts only beside something that 0.4.0 never sends** (`HostReply::proves_own_scopes`). An agent drops a flag that it inherits from the page, unless
the page also names a scope's servers or has an era of a scope's own.

The tester proposed to move the flag. That would not do, because 0.5.0 is released too: its servers at level 4 set only this byte, and its agents read only this byte.

**The same mistake elsewhere.** A stray's answer could make a host drop its spans, and a host with no span forgot the strays after 5 s. That needs no old release at level 4.
A host that has had a stray's vote now remembers strays for as long as a span stays readable. It still drops its spans, since it may really have jumped, and a cut-off site has
only strays to tell it so.

**Cost.** At level 4, a reply with no trail, follow-up or own era counts as one of level 3 until the first directory comes.

Tests: `upgraded_agent_believes_strays`, `upgraded_agent_lists_doubts_as_at_level_4`, `remote_read_believes_strays_of_last_release`, and `Inheritance.OwnScopesThatNoServerHasShownAreDropped`.
