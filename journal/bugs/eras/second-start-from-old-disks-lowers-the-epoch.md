# A second start from old disks lowers the epoch

**Open** (K38). The model that listed 0.5.0's known bugs found it in the guarantees and [the journal](../../strays.md). The servers reboot twice on the disks from `init`, while all hosts are off.
The second time their wall clocks are 110 s back, and they commit a frame of a lower epoch than before.

**Cause.** Nothing in reach tells of the first start's epoch, so the second goes by the wall clock. That breaks [an assumption](../../../docs/guarantees.md#assumptions).

**Test.** The open case `second-start-from-old-disks-lowers-the-epoch`.
