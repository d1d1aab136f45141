# One machine had three votes

Found by a tester of the clocks, a model.

One machine ran three agents at three addresses, and was frozen for 1 s while all servers rebooted. It outvoted two sound
machines, and set the cluster's time 1 s back. Servers knew a machine by its oscillator's id, which each agent draws at random.

**Rule: a voter is a boot id.** Requests carry it in place of the oscillator's. Agents of one machine that hold
different keys share one vote too, as ports of one address do. They are not merged, since one key must not displace another's vote.

Agents on one kernel now count once, so three containers on one machine can't hand the time back. Nor can copies of one running virtual machine, which
share a boot id until they reboot. We found nothing that such copies never share and that containers always do, and counting too few is the safe error. Guests of one hypervisor
still count separately, and so do agents of 0.3.0. A software clock has a boot id of its own.

Tests: `one_machine_three_votes`, and `HandingBack.OneClockWithThreeKeysIsOneHost`.
