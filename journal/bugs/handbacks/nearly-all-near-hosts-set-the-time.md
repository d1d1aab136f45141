# Nearly all of a site's hosts set its time, though most of all hosts are sound

Left by [the fix](few-near-hosts-set-the-site-scope.md) for a bare majority, whose tester was a model. All servers reboot, and five of a site's seven hosts are frozen alike for 5 ms. Seven more hosts are 40 ms away.
Sound hosts read 3.5 ms out of order.

**Why we first gave up.** In a second run the outage is 5 ms shorter, those five are sound, and the other two jump ahead by 5 ms. The far hosts are sound in both, and their packets take 5 ms
longer one way and 5 ms less the other, which nobody can see. So the servers hear the same in both runs. We rejected covering both sides for its cost: any wild host would widen a site, and void its stamps.

**Rule: unless the near hosts are most of all, the result holds each of them that has shifted, and two that contradict the others have both sides challenged.**
A study by a model pointed out that this is safe in both runs. [The options, the cost, and what stays undecidable](../../dissent-among-near-hosts.md).

Tests: `nearly_all_near_hosts_set_the_time`, `NearlyAllNearHostsFreeze.*` and `HandingBackDissent.*`.
