# Two sites and a host that are frozen together clear their step

Left by [the rule that a host must bear a step out](../../hosts-bear-out-a-step.md) (K35). **Open.** In the case, sound hosts read 49 ms out of order after a freeze of 50.

In a second run nothing freezes, and the same machines' wall clocks are corrected. The two differ only once another host is heard, which may be cut off.

| option, none built | price |
| --- | --- |
| Ask for three stepped hosts | Three frozen ones pass, and a step of every machine ends the era of a cluster with two. |
| Wait a poll, and cover the step if any host is ahead | It mends the case, but not one with a cut, or with a freeze that makes hosts back off. Every harmless step costs 200 ms more, and one wild host turns a step of every machine into a new era. |
| Always cover | A step of every machine by over half a second ends the era. |

The converse is [a step of the servers alone](step-of-two-sites-beside-two-hosts-ends-era.md).

Test, expected to fail: `two-sites-and-a-host-frozen-together`.
