# A host that went off early voided a missed lead of over an hour

Suspected by a reviewer, a model, from reading [the rule for such leads](mended-hosts-put-the-era-ahead.md). On the real programs, stamps went back by 90 minutes after a restore.

**Cause.** Two hosts told of the lead, but it counted only if both had stored a frame beyond the date. One had been off for longer than the lead.

**Rule.** One host's frame is enough to bear out a lead that two tell of. No clock moves a frame.

**Cost.** None known.

**Left.** If all those hosts went off that early, they hold the same as hosts whose clocks were slow and have been mended. An assumption excludes this.

**Tests.** The scenario of this name, and a row of the table of `decide`.
