# A change of TAI's offset hid two steps

Found by a tester of outside things, a model. TAI's offset changed, and steps of +500 and −501 ms followed before a look. The agent and the server kept their time.

**Cause.** `MissedSteps` credited the change with one of the kernel's counts. A timer that has not rung makes none for it.

**Fix.** A look credits one count at most. A change of the offset earns it only if the sum is unchanged and the timer had rung by the look before. That also takes away the spare credit of a leap second.

**Cost.** A step and then a change of the offset, both before one look, give the same counts as that run, and now cost the daemon its time. chronyd with `leapsectz` can do that at its first update.

**Test.** The case `tai_change_hides_two_steps`, on two kernels.
