# A thread's ids fell between two copies of the library

Found by the tester of the library and its packages, a model. One Python thread stamped through the wheel and through
`libspanclock.so`. Hundreds of ids in 8 s were below the one before.

**Cause.** Each package carries a private copy, and each copy had its own record of a thread's last id. The jar also
kept one for each class loader, for virtual threads.

**Fix.** All copies use the record of the first that was loaded: see [the decision](../../one-state-for-all-copies.md).
Class loaders share one `ThreadLocal`, through the native part.

**Cost.** An indirect call for each id in Python, Java and plug-ins. Copies of 0.5.0 take no part.

**Test.** `tests/cases/library/ids_fall_between_wheel_and_c_library.py` and `ids_fall_between_plug_ins.py`, and Java's
`aThreadsLastIdBindsAllItsClocksOfOneScope`.
