# A small jump made a handle forget what its clocks had done

Found by a tester of the fixes, a model. A handle rightly refused after [its clocks had gone
back](../eras/clocks-back-reads-resume-wrong.md). The witness then jumped by 50 µs under a cut-off agent, and reads
succeeded 2 s out of order.

The handle took any new oscillator or time of the slot for a sync, but an agent also carries its span to a new
oscillator. That keeps the span's basis, so the memory now lasts while the basis is the same and the time has not moved
on one oscillator. A count of syncs on the page would not have worked beside an older agent. While no frames come, the
memory may outlast one sync.

`ClockFaults.ClocksThatWentBackPastTheSyncAreRefusedUntilTheNext` and the case `small_jump_erases_readers_memory` show
it.
