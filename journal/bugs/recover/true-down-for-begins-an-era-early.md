# A true `recover --down-for` began an era while a host read the last

Found by the tester of the core, a model. Reads were 300 s out of order; 0.5.0 is right.

**Cause.** The word counted toward the wait for an era, though it says nothing of servers that have run throughout. Only wall clocks tested it, and they had all stepped forward.

**Rule.** It doesn't count while any anchor holds a span, however wide.

**Cost.** Servers that lose the time without a reboot wait in full, or for `--no-host-survived`.

**Left, and [since fixed](down-for-beside-servers-that-dropped-their-spans.md).** Running servers that had all dropped their spans still passed for rebooted ones.

**Test.** The case of this name.
