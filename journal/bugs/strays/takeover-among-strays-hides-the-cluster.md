# A takeover among strays hid the cluster from hosts that started

Found by a reviewer of [sparing the seeds](../../sparing-the-seeds.md), a model. That change caused it, and no release had it.

The operator recovered one of twelve sites alone, and the other eleven went on as strays. They had a takeover, and ten hosts started among them 0.9 s later.
Six of the nine that we traced took the strays' time. With the two sides' clocks at opposite limits, 5 of 3,594 reads were out of order. Before that change none were.

**Cause.** A host skips the seeds that its server reports as following. A new steerer gave every member eight takeover times to answer, and until then all counted as following.
So the strays reported that of the recovered servers, which they had not heard for 9 s.

**Fix.** A member counts as following only if it has answered this steerer within one takeover time. The heartbeat carries that list, and a steerer of 0.6.0, which sends none, spares no seed.

**Cost.** A bit in the heartbeat for each seat up to the last quiet one. Seats that it already names as unheard are left out:
with eight of 256 servers down, naming them twice took the steerer past the limit of `Traffic.NoServerSendsALargePayloadMoreThanAFewTimes`.

**Test.** `Strays.ThatHaveJustHadATakeoverGiveNoTimeToHostsThatStart` and `Stray.Claims*`.
