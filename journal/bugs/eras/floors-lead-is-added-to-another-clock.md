# A restored lead was added to another clock than it was measured against

Found by the tester of the operator's tools, a model. With the only restored server gone, stamps went back by up to a minute.

**Causes.** With references, a frame's lead was measured against UTC, and later added to wall clocks that were 40 s slow. And of two servers left, the slower clock counted as the usual one.

**Rule.** A lead is measured against the wall clocks themselves. Where most servers have no estimate, the era also waits until the date has passed the furthest clock plus the lead.
To begin there instead would add that difference to the lead for good, and an older backup would then fall below it.

**Cost.** That wait, which is at most the smaller of the lead and the clocks' difference, and which no word ends.

**Tests.** `references_hide_the_lead_from_a_restore`, `one_slow_server_loses_the_restored_lead`; the table of `decide`.
