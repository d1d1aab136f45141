# Ids with no coordination

**Problem.** `latest` was the documented stamp. Of 3 million taken by four threads, 194,854 were
duplicates, and they went back on one thread whenever a sync narrowed the span. `now_monotonic` keeps a
shared maximum, and costs 9 times a `clock_gettime` on four threads and over 40 on 32.

**Rising** needs only a thread's own last time. It is kept for each timescale, not for each handle and not
for the thread as a whole. By handle, a thread that reopens its clock would go back. For the whole thread,
one id in the cluster's scope would push the site's ids 4 ms ahead, and with them its commit waits.

**Unique.** A UUIDv7 has 74 free bits. Nanoseconds take 20, so 54 are left if the conversion is to lose nothing.

| way to fill them | why not |
| --- | --- |
| a host number from the servers | replies are stateless, and a restored snapshot copies the number |
| host, process and thread ids | process ids repeat across containers, and a snapshot copies them too |
| a counter on the page | readers map it read-only, and threads would queue for it |
| random, once for each thread | the best odds: 3 in a billion for 10,000 threads. But a copy of the process goes on using it |
| random, anew at each fork, slot and tick | chosen |

Nothing in a process says that it is a copy. A checkpoint restored twice on one host has the same boot, the
same oscillator and no VMClock event. But the coarse clock has moved, and the read loads that anyway, so one
comparison covers every kind of copy but a fork within a tick. For that there is a page that the kernel wipes in
the child, since `pthread_atfork` misses a raw `clone`.

The price is in the odds. With fresh bits they are those of independent ids: (3 million)² / 2 pairs a second,
a billionth of which share a nanosecond, times 2^-54, or 8 in a million a year. It is also one `getrandom` a
tick, which makes an id on an idle thread about twice as dear as a read there.

**A batch shares one time,** and counts up in `unique`. The first plan gave each id the next nanosecond. But
16 ids take 26 ns, and each further one a fraction of a nanosecond, so a loop of large batches would have run
ahead of the clock without bound.

**Goroutines and virtual threads** move between threads, so "each thread's rise" promises them nothing. A shared
maximum would bring the queue back. Instead the C call takes a floor, which Go keeps in a `Sequence` and Java in
a `ThreadLocal`.

## Four ways in which they still repeated or went back

**A kernel that says yes to everything.** qemu-user 7.2 answers `MADV_WIPEONFORK` with success and does nothing, so two
children went on with their parent's number.

| option | why not |
| --- | --- |
| `pthread_atfork` as well | misses `_Fork` and a raw `clone`, on exactly those systems |
| `getpid` in each id | a system call on every system, and process ids repeat across namespaces |
| look for `wf` in `/proc/self/smaps` | parses every mapping of a process that may have thousands |
| give advice that doesn't exist, and believe only a kernel that rejects it | chosen |

Where the kernel isn't believed, or rejects the advice, each id draws its own number. Before, a rejection made every
id an error. The common path has no new instruction: the stream is left with a mark that no read matches.

**A map with a destructor.** The last times of other timescales were in a `thread_local` map, which an `atexit` handler
used after its destructor. A `pthread_key` would free it later, but some other destructor can always come later still,
and a map that is made anew has forgotten the times. A map that is never freed leaks with each thread. So it is a
table of eight with no destructor. What it drops is folded into one floor, which can raise an id or refuse it, but
can't let it go back.

**Java kept the last id for each handle,** which the first paragraph of this page had already rejected for C. It is now
kept for each thread and scope.

**`dlclose`** unloaded the library with each thread's last time, so a plugin that was loaded again went back by as much
as its last id had been ahead. The library is now linked as one that is never unloaded.

## No error ends the caller

A seccomp filter that denied `getrandom` ended the program, through a `check`. Giving that one call an error result
would have left the other checks that the library links: rates, the codec, the key ring. A `check` that always throws
would let a daemon's `catch` carry on past a broken invariant, and a second definition at link time can't serve
`spanclock_static`, which the daemons and PostgreSQL both link. So the library's slow paths hold a `ChecksThrow`. The
fast paths have no checks, and pay nothing.

ClockBound 3 kept its functions' names and changed their arguments. Its `clockbound_open` has one, so our version 2
wrote the error through whatever the second register held. No test of the first argument tells a path from a record
that was never initialised. So version 3 has its own library, and version 2's `clockbound_open` writes to neither
argument and leaves its error to the first read.
