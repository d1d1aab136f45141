# A neighbour at one address erases a heard host

Open. Found by a tester, a model. The servers had heard a survivor, whose agent then died. Another host booted at the same IP address, and a false `--no-host-survived` was taken. Reads were 55 ms out of order.

**Cause.** [`HeardReaders`](recover-forgets-a-host-that-it-has-just-heard.md) takes a new boot at an address for the reboot of all hosts there. A request names only a boot, so the servers hear the same as if the survivor had rebooted.

**Fixes left to try.** A request could name the host's last boot, which changes packets. Or no boot erases a reader, and then an operator who reboots the named host, as the manual says, also needs `--silent-hosts-down`. Neither was built.

**Test.** The open case of this name.
