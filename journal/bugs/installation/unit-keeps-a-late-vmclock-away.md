# The unit kept a late VMClock from the agent

Found by a tester of outside things, a model, under a real systemd. A read after an announced migration succeeded.

**Cause.** systemd resolves `DeviceAllow` as the unit starts, and leaves out a path that isn't there.

**Fix.** The units may read any character device. The daemons have no privileges, so the files' modes still decide.

**Cost.** A daemon that is taken over could read the devices that any user can.

**Test.** The case `unit_keeps_a_late_vmclock_from_the_agent`.
