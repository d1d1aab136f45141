# A fake clock

Users could not test their code without a cluster, and could not step time or cause an era with one.

| option | verdict |
| --- | --- |
| an interface and a fake in each language | not built: six copies of ids, waits, queues and watermarks |
| a page that the test writes | not built: `$SPANCLOCK_PAGE` could put it in place of a real clock |
| a handle that never attaches | chosen: only the slowest read looks for a fake, so the quick ways gain no branch |

In `read_bench` on a busy machine, a read took 30.0 ns before and 29.6 after, and an id 32.5 and 32.1.

## What it ran into

- **A thread's last id.** A thread keeps nine timescales, and folds older ones into one floor. A suite with a fake for each
  test would have raised later tests' ids, and real ones. So a fake keeps its last id itself. Java's own copy of that
  memory needed the same.
- **My first version of that was wrong.** A thread held up after its read met a last id that others had taken since, far
  ahead of its span, and got `TOO_WIDE`. The watermark's race test found it at once. The lead is now judged by a newer span.
- **Waits that spin.** C spins over the last 30 µs of a wait and Rust over 150, which would never end on a clock that stands
  still. So `until_past` gives 1 ms for any time that is not past, and all waits poll. Waking them from `advance` would
  need a list of queues and a lock, and a handle has neither, so that it is safe across fork.
- **Go rounds a wait's time up** by as much as 16 µs to share a group, so a clock moved just past would not end it. On a
  fake clock it joins no group.
- **The timescale** differs from real ones by its scope id, not by a random cluster, so that it is certain, and so that
  two fakes can stand for two hosts.
