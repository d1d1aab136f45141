# Making a read cheap with every check on

The aim was first 1.7 times one `clock_gettime`, and then 1.05. The second half of this page is about that.

## Reading two clocks

**Problem.** The aim is 1.7 times one `clock_gettime`. Done plainly, a read needs four clocks: the
counter, the witness, and `BOOTTIME` and `MONOTONIC` to see a suspend. Those alone took 108 ns
against 30 ns, before any arithmetic.

**Seeing a suspend for less.** The witness nearly implies it, since a cycle counter that runs on or
resets parts from the counter. But one that stops along with the counter doesn't, so that was not
enough. A resume always steps the wall clock, however, and the coarse wall clock costs 6 ns. While it
reads the same as at the last full check, there has been no suspend.

| step | ns | times `clock_gettime` |
| --- | --- | --- |
| copy the slot, then full checks at each tick of the coarse clock | 72 | 2.65 |
| load only the ten words needed, in place; test the witness with one multiplication | 56 | 1.89 |
| stop the compiler packing the two edges into one vector store | 49 | 1.63 |

The first row is from a quiet machine, and the others from a busy one, where the first was 2.8 to 3.1.
Both losses were the same stall: a 16-byte load of two words that had just been stored separately.
The arithmetic had been the suspect. Reading the witness first, or last, showed no gain, though
the machine was too noisy to prove a loss.

**The tight loop misled.** Most hosts stamp less often than the coarse clock ticks, so each of their
reads took the full path, through several pages of cold code: 2.2 to 4.7 µs after a 5 ms sleep. So
there is a middle path. When the coarse clock has moved, the reader compares the difference of the two
coarse clocks, which changes only at a step, and checks the slot's checksum. The first benchmark of
this was itself wrong: it timed each call with `clock_gettime`, which warmed the caches for the
baseline alone.

**Why 32 threads cost more.** The guest reports no hardware threads, so the suspect was the handle's
one written word. But a lone thread shows the whole rise whenever a run of no-ops, timed just before
and after, goes at half speed. `clock_gettime` mostly waits for the cycle counter, and loses 13% to a
neighbour on its core; a read's instructions compete with it, and lose 38%. The three clock reads alone
then take 1.47 times `clock_gettime`, so reaching 1.7 would mean halving all the rest. It was not tried.

**A center that never goes back** is a shared maximum, and 32 threads on one handle queue for its
cache line. Rounding centers up to a few microseconds would make writes rare, but would widen spans
and make distinct stamps tie. It was not built: a handle per thread avoids the queue.

**Commit wait.** In a guest, a sleep ends later the longer it was. Excess over the span's width at
p99, three runs each on a quiet machine:

| way to wait | 0.2 ms wait | 2 ms | 8 ms | CPU for 8 ms |
| --- | --- | --- | --- | --- |
| one sleep with no timer slack, then spin 60 µs | 9 to 54 µs | 51 to 61 | 78 to 114 | 37 to 49 µs |
| sleep to 500 µs before, nap 100 µs at a time, spin 30 µs (chosen) | 27 to 37 | 32 to 40 | 40 to 46 | 131 to 135 µs |

Spinning for the whole of the last 200 µs would cost more CPU than the naps, and would hold a core
that a busy host needs.

## Reading one clock where there is only one

**Problem.** The path above costs 1.6, and its three clock reads alone cost 1.39. But on a TSC clock source
the kernel computes the counter from the witness, so comparing them at every read finds nothing.

Figures here are from a Zen 5 guest that other builds shared, where `clock_gettime` took 20 to 21 ns.

| step | times `clock_gettime` |
| --- | --- |
| the fenced TSC and the coarse clock alone, inline: the floor | 0.77 |
| the TSC turned into counter time by the page's baseline, then widened as before | 0.99; 1.10 beside a busy hardware thread |
| `spanclock_next_id` on top of that, with the default model of thread-local storage | 1.10 |
| the same with the initial-exec model | 1.02; 1.15 beside a busy hardware thread |
| both edges as lines over the TSC, drawn once a tick (chosen) | 0.92, and 0.99 for an id, on a busy machine |
| `spanclock_read` through the full checks | 11 |
| the same as a plain read between two looks at the slot's generation | 1.05 |
| `spanclock_read_all`, with the full checks for two further scopes | 20 |
| the same with one comparison of the clocks for both | 8; 14 with [delayed time](delayed-time.md) |

- **The first way** kept one word in the handle: the baseline's error, and the tick for which it held. It met the aim
  on a quiet machine. But its 110 instructions competed with a neighbour on the core, and the next read's fence
  waited for its two multiplications in a row.
- **Lines** have one multiplication on that path, and half the instructions. They need no rounding argument of
  their own: the usual code gives a span now and one 2^25 cycles on, and the line joins them.
- **They are the handle's, not the thread's,** as they were in the prototype. A thread with two handles would
  have redrawn at every read. Two mistakes were found on rereading. Threads that each redrew at a tick would have
  kept spoiling each other's reads. And folding the slot's generation and the hypervisor's marker into one word lets
  them cancel when both rise by one, which is just what a migration does.
- **Why start them from the counter,** when the margin would cover the baseline's 2 µs? A read just after a commit
  wait could take the other path, and have an `earliest` below the stamp. A test bends the scale by 20 ppm and holds
  every read to 1 µs of the counter.
- **Who knows the clock source?** A reader may have no `/sys`, and makes no system calls, so it would never
  see the kernel give the TSC up. The agent looks once a second, and its word lapses 10 s after it dies.
- **Initial-exec** takes 152 bytes of the room that glibc keeps for libraries that are loaded late.
- **Not built: an inline read.** It could gain at most 0.15, and would compile the handle's layout into programs.
- **Cold reads** gained nothing, as expected: they are cache and TLB misses, and a first read in each tick makes
  the comparison. Drawing is left to the second read, so that they don't pay for it.

## Other languages

**Java** first looked as if it must choose between a `close` that is unsafe and one that leaves the mapping to the
garbage collector. Counting calls in progress on striped cache lines avoids both. With that, and results
in a direct buffer for each thread, a read takes 20 ns more than in C.

**Python** has a small C extension because a read through `ctypes` took about three times as long.
**Go** first took 130 ns a read, with one allocation: cgo boxed the handle to check it as a pointer.
Passed as a number, it takes about 80.
Python's spans were once filled in place, which left the hash that Python 3.14 caches in a tuple at 0. They now go
through the tuple's own constructor.

## Every call, in every language

Only a handful of calls had ever been timed. Timing the rest showed that the worst were the ones a log needs. These are medians of
three runs in turn with 0.4.0, on a quiet machine, in ns. A row's change is the only one that touches it, unless it says "and".

| call | 0.4.0 | now | what changed |
| --- | --- | --- | --- |
| C `read_all` | 494 | 58 (one run 86) | lines for the other scopes |
| C `id_to_text` | 339 | 30 | digits put in place, where fmt parsed eight fields at each call |
| C `id_from_text` | 401 | 83 | the same, since it checks by writing the text again |
| C `timescale_to_text` | 161 | 90 | a compiled format |
| C `wait_past`, already past | 87 | 31 | one read before the deadline's two |
| Python `read` | 1,063 | 280 | made in C, with the last timescale's text kept |
| Python `read_all` | 3,489 | 579 | that, and the lines |
| Python `now_utc` | 370 | 225 | made in C |
| Python `wait_past`, already past | 942 | 181 | one look before the generator of slices, and C's change |
| Python `uuid` | 1,708 | 1,180 | `import uuid` in place of `from uuid import`; the rest is its constructor |
| Go `Read` | 203 | 100 | the result comes by value |
| Go `ReadAll` | 974 | 156 | that, one slice on the caller's stack, and the lines |

**`read_all`** spent its time copying and checksumming four records that had not changed. Its roofline is that of a read, 24 ns, and four more
multiplications. So the other scopes got lines too. They hold while the sum of the four records' generations stands, and carry their era and scope under
their own sequence lock, so a quick call reads nothing of the page but generations. An absent scope is a pair of lines with no label.

- **One sequence lock for all three scopes** would be quicker still, and was dropped on paper. The handle's own scope would have had two sets of lines, up to
  0.3 µs apart, and a `read_all` just after a commit wait could have had an `earliest` below the stamp.
- **A refused scope** still takes the old way, since it may come back within a tick.
- With the sum left out, the first test still passed: an agent always writes the handle's own slot too. A second test writes only another scope's, as
  a reader finds it between two of the agent's stores.

`doubtful` and `scope_name` still take 350 to 430 ns, with every check. No recipe calls them for each event.
