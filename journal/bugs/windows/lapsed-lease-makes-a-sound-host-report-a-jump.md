# A lapsed lease makes a sound host report a jump

Found by a reviewer of the design, a model. A host with a leased span missed the start of an era, and its wall clock stepped by 1 ms. It reported a jump of 1,000 s.

**Cause.** No era begins while a host can read the last, so a span that could still be read was wrong. The agent asked that of a span that it had set aside by its width alone, though its lease had lapsed. A restart also lost the expiry.

**Fix.** `can_be_read` takes the expiry, and a span that is set aside keeps it, also on the page.

**Cost.** None found.

Tests: the case and the scenario of this name, and `Leases.ALeaseThatLapsedWhileItWasSetAside*`.
