# Reads resumed, wrong, once clocks that had gone back caught up

Found by a tester of clocks, a model. With the agent down, all of a host's clocks went back by 2 s. Reads were refused
until the clocks passed the last sync again, and then succeeded 2 s out of order.

A reader kept no memory of the break. A handle that has seen both clocks behind the slot now refuses until a slot comes
from a later sync (`ClockMemory`), also if an agent restarts meanwhile.

A handle that made no read while they were behind can't know. Clocks that go back by 2 s and catch up read just as those
of a host that was frozen for 2 s, and those of a sound host 2 s earlier.

`ClockFaults.ClocksThatWentBackPastTheSyncAreRefusedUntilTheNext` and the case `clocks_back_reads_resume_wrong` show it.
