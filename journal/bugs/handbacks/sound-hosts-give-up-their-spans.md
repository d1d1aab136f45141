# Sound hosts gave up their spans for a vote of jumped ones

A tester, a model, showed it on real programs in three ways (K19, K20, K22). In each, most of a site's hosts jump alike, by less than other sites can show.

| the sound host | out of order by |
| --- | --- |
| is cut off until the rebooted servers have counted | 9.6 ms |
| is challenged, and the servers reboot again | 9.3 ms |
| is one of two against three, as the servers' wall clocks step | 4.1 ms |

**Cause.** A host took any contradiction by two servers for proof of its own jump. But servers whose time comes from a vote know no more than the voters. And a challenged host dropped its old vote when its challenger lost the time.

**Rule: a host keeps its span beside a time that may be voted, unless other sites would have shown the error.** It reads the hull of both, and hands back its own. [The options, our first forms and the numbers](../../the-hull-of-a-vote.md).

**Cost.** A host that did jump as its servers lost the time, by less than the blind spot, stays half its jump wide, and narrows by 75 µs a second. One that jumped further is wide for a round more, and asks for directories in it.
Directories and replies to polls have one more field, which is sent only for some minutes after a vote.

Tests: `late_sound_host_takes_the_votes_wrong_time`, `second_reboot_loses_the_sound_hosts_dissent`, `three_jumped_hosts_outvote_two_and_the_servers`, `Dissent.*` and `HandingBack.TheBlindSpotIsTheErrorThatOtherSitesCannotShow`.
