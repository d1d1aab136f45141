# A thread that was held up erased its handle's memory of a step

A tester of the library, a model, noted this from the code. In a test of the library's own interface, a handle that had covered a step forward of 100 ms was 11 µs wide again, before any sync.

**Cause.** A handle remembers what its clocks did since one slot. A thread that had loaded the slot before, and was held up across a sync, took that memory for an outdated one and replaced it.
In the same way it could show the memory an older sum of steps than it had, which then counted twice.

**Fix.** A read takes the memory's version before it looks at the page, and begins again if that has changed. Nor does it then leave the mark that opens the quick ways; no test shows that part,
as it takes steps of the machine's own clock.

**Cost.** Two loads in the slowest way to read. The quick ways are untouched.

**Test.** `ClockFaults.NorDoesAThreadThatWasHeldUpAcrossASync`, which holds a thread up with a signal.
