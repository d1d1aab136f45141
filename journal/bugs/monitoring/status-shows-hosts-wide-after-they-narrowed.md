# `status` showed hosts wide after they had narrowed

Found by the tester who followed the manual as a user, a model. A site's median was 6.6 ms, 10 s after its host was back at 0.05 ms.

**Cause.** Another site's server counted the host's last card for 20 s, and the widest summary wins.

**Rule.** A card leaves the summary of widths once the next is overdue.

**Cost.** None.

**Tests.** The case of this name, and `Table.SpreadsLeaveOutAHostWhoseCardIsOverdue`.
