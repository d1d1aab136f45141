# A crowd's mark fell to nothing, and stayed there

Found by a model that reviewed the pacing, in traces of single hosts. In `lost-site-of-small-servers` the headline had gone from 3.63 to 5.52 ms. No read was wrong.

**How it showed.** The site's median hop was 1.1 ms, and its mark was under 0.01 ms for 15 s. So every host asked early, all ran into debt, and the widest had no retries left.
Debts also set the gaps without any spread, so hosts came in waves.

**Cause.** A host that has just turned to another site knows no pins there, and takes its hop for 1 ns. By our reading, some then go straight home and report that.
Each hop far under the mark took a 64th off it, while one above it added a 4,000th. So two such reports in a hundred outweighed all the rest.
The mark grows in proportion to itself, and from a few microseconds that takes ten periods. Hosts that really are much nearer than the others would have done the same.

**Fix.** A server ignores a hop of 1 ns. Under a pace, the mark falls quickly only while a quarter of the latest hops are far under it.

| simulated, seed 1 | before | after |
| --- | --- | --- |
| a sound site's widest host while calm, ms | 3.5 to 4.2 | 3.0 to 3.4 |
| the pace at the same load, s | 1.55 | 1.22 |

We measured no cost. [The other causes](../../crowds-after-review.md) of that regression were smaller.

Test: `Crowd.KeepsItsMarkThoughAFewHostsSayThatTheirHopsAreTiny`.
