# Servers stopped waiting for a host's search when its pace ended

Found by a reviewer of [the health of a site](../../the-health-of-a-site.md), a model. Before an era, servers listen until each host has ended its search for frames elsewhere.
A crowd had searched for 40 s at the longest pace when that pace ended. Hosts that were still searching then stated a length by which servers would no longer wait for them.
We didn't take it as far as a wrong answer, which also needs an operator's false word.

**Cause.** Servers wait for 30 of the lengths that a host states, and the host stated its present period. So the limit fell from 150 s to 36 s, of which 40 s had passed.
By reading, 0.6.0 has the same fault. The slower search left more time for it.

**Fix.** A host states the longest period that it has had since its servers last had frames.

**Cost.** No packets. At a steady pace the search ends well within the limit: with ten sites, the last of 200 hosts took 28 s at a pace of 0.85 s, and 76 s of 150 at the longest.

**Test.** `Crowds.AreStillWaitedForIfTheirPaceEndsDuringTheSearch`.
