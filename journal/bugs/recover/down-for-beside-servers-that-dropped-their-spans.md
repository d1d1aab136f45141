# Servers that had dropped their spans passed for rebooted ones

Left by [an earlier fix](true-down-for-begins-an-era-early.md), whose author, a model, saw it by reading. On the real programs and in the simulator, a true `--down-for` put reads 300 s out of order.

**Cause.** Only a span showed that a server had run throughout. One whose wall clock steps during a pause drops its span.

**Rule.** Each process tells the steerer whether it has had frames. If one has, the word doesn't count toward the wait for an era.

**Cost.** One more byte in an `Ack` during an outage. If one server has run throughout and no time is left, the era waits in full, or for `--no-host-survived`.

**Left.** Servers of 0.5.0 don't tell this.

**Tests.** The scenario of this name, and `Decide.CountsAnOperatorsDurationAsWaited`.
