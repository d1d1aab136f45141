# Own scopes, checked by a tester who didn't write them

The question was whether feature level 4 may become the default. The tester, a model, read the code against [its rules](../spec/scopes.md), tried each doubt in the
simulator, and recorded clients on real processes.

**Steering in a cut held throughout. Nearly every defect lay where a scope begins anew: eras, ties and old disks.**

## What reading found

| case | result | cause | state |
| --- | --- | --- | --- |
| a site's era leads the cluster by 3 s, and a host's clocks jump | `order` proved a false order | [lists named no scope](bugs/windows/site-far-from-cluster-time.md) | mended |
| hosts hand back the era that a word ended after ties | the era went back, and a host never synced again | a readable span was enough, whatever the floors said | mended |
| a surviving host returns after the ties, and then comes a false word | 0.2 ms out of order | hosts were heard only until the first frame | mended |
| one disk is empty, one server down, and that one's wall clock was fast | stamps went back 586 s | a seat made the voter count toward an era, with no floor | mended |
| a site is restored in a cut, from before its region grew | 35,814 reads out of order | hosts compared only the site's servers | hosts that know of the change refuse; the old voters still steer |
| about 200 region names in turn | a server aborted | voters' records were never dropped | mended |
| a site is restored from before an era that began on a word | stamps went back 20 s | ties ignored the era that hosts showed | mended |
| all disks go back to level 3, after a site has parted in a cut | 2.7 ms out of order | level 3 takes each scope to be within D of the cluster | **open** |
| wall clocks 30, 15 and 15 s slow, one server down, and a true word | stamps went back 8.8 s | the lead was over the median of other clocks | mended |
| a site grows from one server to three, and the first is restored apart | wrong spans | a host compared its own directory with itself | mended |
| a site of four loses power | no word could narrow it | [its outsider had survived](bugs/scopes/even-site-takes-no-word.md) | mended |
| two changes of members beyond a cut that hosts reach across | the site's scope widened | a mend for strays kept only two rosters | mended |

## What random search found

About 900 drawn scenarios gave no wrong answer. They had a refusal limit of 5 or 6 ms, so that eras end and names are freed within a run, with cuts, power cuts, true words, and changes of members
and regions. 578 of them ran on the code that had the first ten defects above. Only the site of four came from there, by way of a refusal in a trace.

The wrong guess was that more faults would do. A wrong era shows only if the scope's time is already far from the cluster's, which takes an earlier era by other wall clocks. The first draws also cut the operator off
with the site, so no word arrived in a cut.

## The record

| load | runs | reads | also |
| --- | --- | --- | --- |
| `tests/record/cuts.py` | 26 | 37 million | 122 cuts, 342 harms, 327,000 commit waits, 263,000 watermarks, 183,000 remote reads, 288,000 reads of UTC, 96 doubtful windows |
| `tests/record/load.py` with `LEVEL=4` | 18 | 16 million | 137 episodes |

No read, id, wait or watermark was out of order, and every wrong span of a host that jumped touched its window. Each forged record failed the checker. Three runs of `cuts.py` came after the last mends.

- **Width was thinly judged.** The machine's load was 60 to 170 on 32 cores. The first nine runs, three at a time on three cores, had remote reads that timed out, wide regions, and one refused `recover`.
  After them the checker skipped stretches in which its own wire was 20 ms late, which is about half.
- The checker first asked 5 ms of a region that an earlier cut had split. It now allows the drift bound over the split, as the guarantees do.
- One run still missed that, and is unexplained: a region was 21.5 ms wide where 20.9 is allowed, after its larger site had lost power twice in 46 s of cuts.
- UTC was missed once, by 2 s, when the clocks of two of the three references jumped alike. That is outside its promise.
- Two waits of 17 minutes that level 3 doesn't have came up by chance: for a region that was made just after most servers had rebooted, and for a site that got a server again after `recover` had removed it.
- While a site's servers were starved of the processor, `status` once advised `--trust-hosts`, though they had their time.

## What held

| doubt | result |
| --- | --- |
| a slow host stays unheard before a false word | 78 of 78 were refused, for the cluster and a site, with polls of up to 10 s and four of nine servers down |
| wall clocks an hour slow after a power cut, also after 70 s of failed saves | in order |
| a region is redrawn around the step to level 4, while its site is cut off | in order |
| `--down-for` for the cluster, while a site steered itself | in order |
| tickets, or the log of UTC, go by the cluster's time alone | by reading, both go by each scope |
| a word outlives its term; a waiting heartbeat passes for a frame; one scope's doubt restarts another; another port beats a floor; a compressed frame is misread | by reading, no |
