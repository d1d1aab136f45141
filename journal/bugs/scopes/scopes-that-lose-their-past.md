# At level 4, a scope began anew without allowing for its past

Found by reading the code against [the rules](../../../spec/scopes.md), and reproduced in the simulator. Five scenarios broke order although
every operator's word was true, and two left hosts without a scope for good.
They are in `tests/sim/faults/scopes/`.

| scenario | before | cause | rule |
| --- | --- | --- | --- |
| `recover-strikes-running-voters` | 977 violations | `recover` struck every former voter, even one that was removed earlier and still steered in a cut. | It strikes only the members that it removes as absent. |
| `era-below-inherited-stamps` | 1,734, the first by 564 s | After the step, a site had voters but no floor until its first frame. | The register gives each inherited scope the cluster's horizon as its floor. A steerer without that entry takes the cluster's saved horizon. |
| `born-beside-an-unreported-era` | 785 | The only voters that knew of an era were given up, and the scope then looked new. | No birth once voters have been given up, by a word or by `recover`. |
| `born-again-after-the-register-went-back` | 49 | The table is rewritten on resuming, which made a scope's absence from old disks look fresh. | For one wait after the register came from disks, absence proves nothing. Each server counts that wait from when it first steers. |
| `stale-floor-of-a-leading-region` | 670, the first by 49 s | The floor's lead is over the old voters' wall clocks, and new voters added it to their own. | The register also keeps the lead over cluster time, and the date is no earlier than the cluster's plus that. |
| `region-returns-in-a-lower-era` | no reads | Hosts kept the era of a region that they had left, and took the new one for old. | A host forgets a scope's era when a directory takes it out of that scope. |

`growth-when-a-region-goes` came from the same review, and already passed before these changes.

The cost is that a scope which is refused a birth waits for an era. That includes a truly new one, made within one wait after the register came from disks in an era that went on.

## Options that lost, on paper

- Refusing a birth after any change of voters needs no new field, but makes a new site wait whenever a dead server is replaced.
- Keeping the register's copy of the horizon up to date costs a save a minute for each scope that leads, and fails after a longer cut.
- One lead for both uses would count twice whatever the cluster's time leads the wall clocks by.

## The last two

A site that lost its disks took the cluster's lower number, and new voters that were cut off dated an era by their own wall clocks.
[Both are mended](../../what-a-scopes-disks-cannot-show.md). No scenario needs the cluster's saved horizon alone, for a steerer whose disk lacks the step.
