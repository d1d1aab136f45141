# A pool and a quick restart with `-r` let stored pulses hide a step

Found by a tester of the fixes to UTC, a model. It is [the bug of a quick restart](quick-reload-of-pulses-hides-a-step.md), with an NTP server whose name has several addresses. Reads missed UTC by the step's second.

**Cause.** With no majority, chronyd replaced that server. The new one went from no samples to some while chronyd was unsynchronized, and that vouched for the next chronyd's update by stored pulses.

**Fix.** The source that was seen to gain samples must be of the kind that chronyd then follows. Pulses gain none while it is unsynchronized.

**Left.** It still passed if the next chronyd selected [an NTP server's stored samples](first-update-is-believed-unchecked.md) from before the step.

**Test.** The case `pool_and_quick_reload_hide_a_step`.
