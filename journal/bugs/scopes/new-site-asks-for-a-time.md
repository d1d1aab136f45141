# A site that had never run asked for a time

A model found it on real processes, while testing [whole floors](../../whole-floors.md). It is mended in part.

**How it showed.** A site's servers were added, and only then started, during the wait for an era. The site refused its own scope until `recover --site --not-before`. In 0.7.0 it read unattended.

**Cause.** A new disk is whole only if it has seen a table without its vote. These saw none, so they looked like the emptied disks of a site that had run on in a cut.

**Fix.** The cluster's steerer notes the names in the roster and the table as its term begins. If the term's first frame begins an era, a site that has joined since can have had no pin.
It keeps the time at which its name was last near, and so needs no floor. The same goes for a new region of such a site.

**Cost.** None in other runs, and nothing new is stored or sent. The site still waits 43 s for each day of the outage.

**Tests.** The case `site_added_during_the_wait_for_an_era`, and `Permitting.ASiteIsNew*`. A scenario was no test: the simulator starts a server before it adds it, and judges no site that began without servers.

## What stays open

In each of these, a harmless run and a harmful one leave the servers the same evidence. So the scope asks for a time.

| the harmless run | the run that looks the same | why |
| --- | --- | --- |
| A site is added, all lose power, and the site's servers first start (`site_first_starts_after_a_power_cut`). | They started just before the power cut, got first pins, ran on in a cut, and lost their disks. | A birth is in a frame that need not be saved, so the cluster's disks are alike. The site's are empty in both. |
| A site is added during the wait, and the cluster's steerer then changes. | The same. | The new steerer's table doesn't say whether the entry is older than the last frame. |
| A region is made while 0.7.0 waits for an era, and the servers are upgraded (`region_made_while_0_7_0_waits_for_an_era`). | The region was made just before the outage and ran on in a cut. Its disks were emptied and started under 0.7.0. | 0.7.0 writes a record with no floor in both, and nothing about the disk's age. |

This holds for what is stored today. With more stored, the first two could be told apart. These options were reasoned through, and none was built.

| option | verdict |
| --- | --- |
| Mark a new entry as never pinned, and clear that by a save before its first pins | It would mend the first two. But it adds a save to each birth, and a steerer of 0.7.0 would give pins and leave the mark. It needs a model, and is the one to try next. |
| Write no entry until the site's servers are seated | It stores nothing new, but is unsafe. A backup from before that has the site in its roster and not in its table. After a restore the name would count as near while the site runs on in a cut. |
| Take a record of 0.7.0 for whole if its disk has another scope's floor | Unsafe. An emptied disk gets such a floor from the register's copy, or from its site's frames. |
