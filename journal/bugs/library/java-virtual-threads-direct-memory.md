# Virtual threads used up Java's direct memory

Found by a tester of public reports and outside specifications, a model. With a new virtual thread for each request, a
limit on direct memory and `-XX:+DisableExplicitGC`, calls ended in `OutOfMemoryError`.

Each thread had a direct buffer of its own, as had each open and each queue, and only a collection frees those. The
buffers now belong to [the pool of callers](java-close-after-stack-overflow.md), which grows only with the calls
that run at once.

The case `java_virtual_threads_direct_memory` shows it.
