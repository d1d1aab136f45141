# A lossy link still wasted `recover --down-for`

Open. A known issue, from a tester that was a model. With 60% loss between two sites, the command exited 0, and one site's scope stayed at 82 ms.

**Cause.** The word waited 3 s for a round that enough anchors of every site had answered. With such loss there often was none, and the credit was spent without that site.

**A failed attempt.** The 3 s counted from the last answer of any anchor of the lacking site, and the case passed three times of three. But its tester, a model, saw that one steadily late anchor
then keeps the word from all sites for good. That is worse, so it was undone. Recording the credit by row would need no wait.

**Test.** The case `lossy_link_wastes_down_for` may fail.
