# Nearly all of a site's hosts set its time, though most of all hosts are sound

Left by [the fix](few-near-hosts-set-the-site-scope.md) for a bare majority, whose tester was a model. All servers reboot, and five of a site's seven hosts are frozen alike for 5 ms. Seven more hosts are 40 ms away.

**Open, since two runs look alike.** In the second run the outage is 5 ms shorter, those five are sound, and the other two jump ahead by 5 ms. The far hosts are sound in both, and their packets take 5 ms
longer one way and 5 ms less the other, which nobody can see. The servers' counters are new, and their wall clocks prove nothing. So they hear the same in both runs. To be right in the first they must cover the
two hosts in the second, which then [stay wrong](three-wrong-hosts-of-twelve-stay-wrong.md) and widen their site.

No share of the site ends that. If all of its hosts but a silent one are frozen, the second run is a plain reboot with no fault. Servers that are right in the first are then as wide as the far hosts after every reboot,
here 20 ms, and for minutes.

**Test.** `tests/cases/handbacks/nearly_all_near_hosts_set_the_time.py`, which is expected to fail.

Another model looked for evidence that this overlooks, and found none. [A challenge](../windows/jumped-host-hides-in-a-stepped-servers-span.md) rests on a server's counter from before, which a reboot loses.
Without that it would have to go to both sides, so any two wild hosts would widen a whole site, and void its stamps.
