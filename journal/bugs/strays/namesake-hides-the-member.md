# A stray with a member's name hid that member

Found by a tester of the last fixes to the commands and the chart, a model. `status --check` failed for good on a healthy cluster whose steerer had a namesake at a seed's address.
With recovered namesakes of all members, no split was reported, and a change could exit 0 on the strays alone.

**Cause.** A look kept one answer for each name, and did not ask a member under whose name something had answered.

**Fix.** It keeps both answers if their histories differ, and looks for a split among all. The one that agrees with the best informed server speaks for the name.
While an answer from another address disagrees, the member is asked at its own, and waited for like a silent one.
That was not enough: a change looks twice, and its second look ended once the quicker half had answered. So a look after one that showed a split waits out its patience.
And the half with the latest members is the one shown, so that `status` doesn't say that only strays answer.

**Cost.** A look beside such a stray may take 250 ms longer. So may one of servers of 0.3.0 that can't be reached at their listed addresses.

**What failed.** At first two answers without a history counted as agreeing. So under a steerer of 0.3.0, an old stray displaced an upgraded member, as another tester found.
Now only two histories can agree, and otherwise the listed address decides.

**Tests.** The cases `namesake_hides_the_member`, `nearer_namesake_speaks_for_member`, `old_namesake_speaks_during_upgrade` and `namesakes_hide_the_whole_cluster`.
