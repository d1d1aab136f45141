# A far site's loss widened a narrow one

Found by a tester of the fixes to steering, a model. While a far site was cut off, another went from 3.2 to 5.0 ms, and stayed there.

**Cause.** [A fix for sites that are lost in a congestion](lost-site-freezes-passing-width.md) gave up the room of any absent site that was past 5 ms. The others' skews decayed with it, so the narrowest paid.

**Fix.** That fix was undone. **Cost:** its bug, which needs two faults at once, is open again.

**Test.** The case `far_sites_loss_widens_a_narrow_site`.
