# Room for an absent site

## The problem

About 3% of the swarm's seeds had failed on width at feature level 4. Of seeds 1 to 1,300, 14 did when we began. We expected the scopes' steerers to be at fault, but
the five of the largest group fail just the same at level 3. Only level 4 draws long cuts of a whole site, so the lower level had never met them.

| cause | seeds | rule | alone, it gave |
| --- | --- | --- | --- |
| A site that bridged two others is lost. They keep their places, off their own link's midpoint, and widened about those: up to twice the geography. | 57, 134, 402, 516, 642 | Each edge moves out only as far as its own side needs (`grown`). | four pass. `bridging-site-is-cut-off` passed its limit at 23 s, not 11 |
| In the same case, the site that first outgrew its reserve counted as recovering, lost its say, and was left behind: 3.9 ms for a geography of 2.05. | 516, 41000271, 41000493 | A width that the links call for is no lost precision. | that scenario passes |
| A region's steerer is cut off with its site. The next has no rows, so it saw nobody absent, and narrowed from 3 ms to 0.05. The site returned at 5.9 ms, and was at 5.3 after 10 s. | 1078 | Anchors report their site's reserve, and the roster says who is absent. | both pass |
| A site's servers are cut off, but answer their hosts. Those took that for a source of the region's time, and left for a nearer site outside the region. | 293, 1052, 4000137, 4000144 | A home without frames gives no region. | all pass |

We first took the second cause for a rest of the first. Switching the verdict off showed it: the scenario and three seeds then passed.

For the third, the reserve could be worked out from the anchors' spans with no new field. But a region that had just come back by its ties would then stay that wide for as long as a site was away.

## What still fails

| cause | seeds | what would mend it |
| --- | --- | --- |
| A site's servers have the cluster's frames but not their region's, while its hosts reach the site that has those. Hosts choose a site by the cluster's scope alone. | 1131, 1486 | A host that asks a second site for one scope. Counting the region in `steered` would send a site's hosts away whenever their region is simply down. |
| The only link of a region of two sites is slow or lags. Its steerer can't tell which end is at fault, as the cluster's can. | 1106, 1249, 41000059 | The cluster's verdicts, in the anchors' reports. |
| A deaf site holds half of a region's votes, and the other half takes over only after 1.6 s. | 41000953 | Not looked into. |
| A host's first span is from a server that has its time from another site, a moment before its own first pin. The judge binds it at once. Level 3 has this too. | 23, 1301, 41001005 | |
| After a word, a host reads the old era in the moment in which the judge has ended the excuse but not yet begun its grace. | 41001660, 41002483 | The judge, if that is the cause; it is a guess. |
| A scope that comes back by ties, or after all its servers were paused, is wider than the judge allows. | 41000718, 41001312, 41001552, 41002037 | Not looked into. |
| A server that lost its disk in a cut can't vote, and the judge counts it as working. | 70774, 41003050 | The judge. |
