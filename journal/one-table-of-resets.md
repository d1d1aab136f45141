# One table of resets, and one count of witnesses

**Problem.** Two rules of the servers were written as conditions in many places.

- Ten causes ended a server's oscillator, through four functions that called each other. Each cleared members by hand, so
  a new member outlived a break unless its author found the right function. What one cause cost took all four to read.
- "Enough servers of one site" stood eight times: in `framer.cc`, `peers.cc`, `anchors.cc`, `followers.cc`, `history.cc`,
  `freeze_doubt.cc`, `rule.cc` and `ranking.cc`. A ninth appeared in `eras.cc` while the eight were being merged.

## Resets

`effect_of(Break)` gives each cause a row: what becomes of the spans, whether this server is to blame, whether its
counter is a new one, and what the operator is told. `Timekeeper::restart` applies a row, and replaces `Life` whole.

| what goes in `Life` (only the last was built) | verdict |
| --- | --- |
| the five members that were marked as tied to an oscillator | Too few. The peers' links, the doubt about a freeze, the probed anchors and the next round were cleared too, from elsewhere. |
| all of `Polls` | No: its turn among the peers must go on, or the digest would change. The polls in flight became `SentPolls`. |
| all of `TimeState` too | Chosen. `restart` hands on the site, the frame, the rates and, by the table, the era and the spans. Anything that is added later dies unless it is named there. |

The table shows what the four functions hid: a server that drops its time for a fault waits two rounds before it polls,
and one that carries its spans doesn't. Four causes tell the operator nothing at that moment, though two count as faults.

## Witnesses

`Witnesses` counts servers that say the same thing. `strongest_borne_out` adds bounds to it, strongest first, until it has
enough, so the "second-best of a site" is no second rule. `Followers::reached_in_a_site` looked as if it could serve all,
but it goes by seats, which only the quorum has.

No two copies differed in a way that bears on safety:

- Only `FreezeDoubt` counted each server once. The others relied on their callers, rightly: the steerer takes one reply
  from each anchor, and `Peers` has one current entry for each server. Now none has to.
- `ranking.cc` asked whether a quick anchor ranks second or lower, not whether two are quick. That is the same only because
  a site's first anchor never counts as lagging, nor the second of three.

Four uses of `sources_needed` stay. `Peers::time_from` passes it to `borne_out`, which outvotes whole estimates.
`Evidence::chain_through` takes a second best in the steerer's innermost loop, where `Witnesses` would allocate; that was
not tried. `pins_a_site` judges pairs of pins by their distance. `is_alone` counts a region's anchors across its sites,
which is another rule, and costs only width.

## Results

| step | digests equal to its parent's | lines in `src/` |
| --- | --- | --- |
| eight copies become `Witnesses` | 361 files and 1,000 seeds, of as many | 71 go, 62 come at the callers, and 90 in the new files |
| the table | the same | `timekeeper.*` from 550 to 578, `polls.*` from 155 to 166, and 62 in `breaks.h` |
| the ninth copy | 364 files and 1,000 seeds, of as many | one fewer |

We expected less code, and got 180 lines more. The gain is that each rule has one place: `Timekeeper` has 14 members in place
of 22. Its next round is still set in nine places, since most of those are no resets.

An equal digest says nothing of code that no run reaches. A counter of causes, over the regressions and ten of the thirteen
folders of fault scenarios, saw nine of the ten: from 4 times for a proved freeze to 7,090 for being outvoted by peers. It never saw
a counter that goes back, and no unit test had one. `breaks_test.cc` now does, and passes on the code before the table too.

## Requests with no epoch

A change request names the epoch that its sender saw, since roster versions repeat once disks have gone back. One with no epoch
skipped that check, for the commands of 0.3.0; those of 0.4.0 always send one. But the quorum's tests built nearly all theirs
without, so the exception was what they tested.

With an epoch, a test that expects "stale" could pass for the wrong reason. So every answer was logged, before and after. In the
scripted tests all 5,634 kept their kind, text and `known_since`. The two random tests did get weaker at first, and still passed:

| the tests' administrator | changes made, of about 1,200 asked for |
| --- | --- |
| names no epoch, as before | 176 |
| names that of the server that it asks | 85 in place of 112, in the first of the two |
| names it anew in each repeat | 166 |
| asks again if that server's epoch has moved | 156, and 20 end as stale by their epoch |
| asks again in the steerer's epoch, much as the command does (chosen) | 172, and none ends so |
