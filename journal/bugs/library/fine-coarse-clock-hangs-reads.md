# Under gVisor a read never returned

Found by a model that studied public reports. An agent there spun, and ignored SIGTERM.

**Cause.** The sum of the wall clock's steps is the difference of two coarse clocks, and two loops read until the coarse wall clock stood still. gVisor's coarse clocks are its fine ones.
With only the monotonic one fine, the loops ended, and each read found a step that never was.

**Fix.** Both coarse clocks must stand still, within 16 tries. Otherwise the sum is measured on the fine clocks, with a known blur, and keeps its last value until it lies 1 µs outside that.
A reader keeps the agent's value, and allows 2 µs. Packet stamps need steps exactly, so they are not used then.

| tried or considered | result |
| --- | --- |
| Give up after some tries, and use the last value. | Each reading differs, so each is a step: a reader without an agent refuses, and allocates at every read. |
| Round the sum to a grid. | It flaps at a boundary. Not built. |
| Ask `clock_getres`. | A preloaded library needn't change it. It only spares the tries, which cost 30 µs a call under gVisor's ptrace platform. |

Under Debian's gVisor (2022-12-19) the difference of the fine clocks stayed within 40 ns for 9 s. An agent there held 0.25 ms, and 150 of 150 reads over 47 s were in order with a host outside.
That release also lacks `F_OFD_SETLK`, so the page's lock falls back on `flock`, and `CLOCK_TAI`, whose failure left a variable unset. It has no boot id either. That stays an error, with a message, and the test mounts one.

**The other loops** of the library and the daemons were read too.

| loop | verdict |
| --- | --- |
| `Clock::read`, until the sum is the same twice | Now 16 tries, after which steps count as missed. |
| a read that follows a replaced page | Now 4 moves, in case a file's id is never the same twice. |
| writing a file or the log | A `write` that takes nothing is now an error. |
| the page's generations, ids, the reader's memory | They go round only if another thread or process has made progress. |
| waits, remote reads, locks, AF_XDP's queue, a software clock's change of rate | They have deadlines. |
| `getrandom` | It waits once a boot for the kernel's entropy, which nonces can't do without. |

**What stays.** Without coarse clocks every read takes the slowest path, and a step of a few microseconds goes unseen, which the margin covers. A restarted agent measures the sum anew,
so after an absence of over 0.4 s it refuses reads until its first sync. A server doesn't start under that release of gVisor: it can't share its port among its sockets, and exits with an error.

Tests: `fine_coarse_clock_hangs_reads`, `agent_and_reader_run_under_gvisor` and `WallHistory.SamplesThatMayHideAStepPlaceNoStamp`.
