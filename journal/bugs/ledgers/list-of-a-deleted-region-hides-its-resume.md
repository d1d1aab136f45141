# The list of a deleted region hides its resume

Found by a tester, a model. A region resumed with a step, and was then deleted. A host's list said that it knew of no resume, and `order` vouched for a gap that was 38 ms too long.

**Cause.** One list served all scopes, and named the last resume only of those that the host had when it was taken.

**Fix.** Each scope has its own list, which outlasts the scope. It names the latest resume that the host has ever heard of in a scope of that kind, and none while the host has no span there.

**A wrong first form.** Leaving a scope gave up its untested reads, so a sound host's last stamps in a deleted region were unlisted. Other scopes' answers now test them.

**Cost.** A gap in a scope that the host has left counts as 100 ms at most.

Tests: the case of this name, and `Margins.OtherScopesTestTheLastReads*`.
