# A list without its margin proves a false order

Found by a tester, a model. A list went through a store that dropped, nulled or respelt `margin_ns`. `order` took the margin for zero, and proved a false order across a jump of 3 ms.

**Cause.** A missing field had a default.

**Fix.** A record must have the fields of its version. The same mistake was open for `scope` and `reboot_from_ns`, which version 2 may lack, so lists now have version 3, in which both are due.
Times from an agent of 0.6.0 are printed as version 1.

**What stays.** A list that has lost its version as well, and its scope or its reboot, is one of 0.6.0, byte for byte, and is judged with no margin. Refusing it would refuse what that release stored.

**Cost.** The `order` of 0.7.0 refuses new lists. A list that 0.7.0 printed for an agent of 0.6.0 is refused until its version is set to 1, as the message says. So is a list of 0.6.0 from a host that rebooted at feature level 4.

Tests: the case of this name, and `Lists.AFieldThatTheHostPrinted*`.
