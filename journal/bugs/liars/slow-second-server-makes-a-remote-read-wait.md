# A second server that was 10 ms late made a remote read wait for far sites

Found by a model that looked into why `unmasked_remote_reads_wait_for_far_sites` failed on a busy machine: 23 of 40 reads timed out.

An unmasked site had two sound servers, and other sites were 80 ms away. With one server's replies delayed by 10 ms, a read with a timeout of 50 ms failed.

**Cause.** After 10 ms with one vote, the read [began to canvass](unmasked-remote-reads-wait-for-far-sites.md). Until that ended it took no vote, so the second was thrown away.

**Rule.** A canvass holds back only a lone vote. A read goes on asking its site meanwhile, and ends with two votes if it would have taken them without the canvass: the seeds have had their say, and a server with a steerer has vouched for any floor.

**Cost.** More requests to the site's servers during a canvass: one each for every silence.

**Not chosen.** Calling the canvass off when a second server answers. If that server is always late, each short read would begin the canvass anew, and none would end.

**Test.** `Remote.NorDoTheyIfOneIsSlowToAnswer`.

**The fix caused two bugs,** which a new tester, a model, found. Both are timeouts, and both go if no vote is taken during a canvass.

- A site's only server was cut off from its peers, and a third of reads with a timeout of 50 ms failed. Such a server is no longer asked during a canvass (`Remote.ASitesOnlyServerIsNotAskedDuringACanvass`).
- In an unmasked site of two whose second server is slow, a read took 28 ms where it had taken 17. Counting the lone vote as the canvass ends left 30 of 40 reads failing, and was dropped.
  The missing half was that each round voided the slow server's request. [With both](../../remote-handles-keep-their-progress.md), 0 of 40 fail in `lone_vote_outwaits_its_canvass`.
