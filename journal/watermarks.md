# A writer's watermark, and one final stream

## The problem

Four mergers were written as a user would write them. Releasing what is past let 76% of events come late. Waiting for a
watermark from each writer stopped for good when one died. A fixed delay, and eviction, each lost 167 commit-waited
events after a pause of 200 ms. A watermark taken from `latest` passed 8 million events, and was wrong: that edge steps back.

## Which edge

The writer keeps a floor and refuses to begin an id at or below it, so for one writer either edge is safe.

| edge | for | against |
| --- | --- | --- |
| `latest` (not built) | the stream doesn't wait out the width | it binds only this process, so a restarted writer on a narrower span stamps below it; released events still need commit wait |
| `earliest` − 1 ns (chosen) | it is past, so it lies below every process's later ids, and nothing need be saved | the lag includes the commit wait |

The planted bug `watermark-from-latest` is the first row.

## Ids in flight

Each thread has a lane, and an id enters it under the lane's lock only if it is still above the floor. The clock is read
outside the lock. Any thread may end any id, because goroutines move and senders are often other threads. That rules out
a lane with no atomic operation, and one lock for the whole writer would make threads queue. Neither was built.

All figures are from a busy machine (load 40 to 66 on 32 vCPUs), in ns added to an id by `begin` and `end`.

| step | `read_bench`, 1 thread | rounds in turn with plain ids: 1 thread | 4 threads on one writer |
| --- | --- | --- | --- |
| two bare `std::mutex` sections after a fenced TSC read | 15.5, in a loop of its own | | |
| two bare exchanges, unlocked by plain stores: the roofline | 6.9, likewise | | |
| first version, with a sorted list | 23.7 | | |
| flattened, and the id kept in registers | 21.1 | 14.8 to 19.4 | 18.6 to 21.4 |
| one id kept beside the list | 14.2, and 21.9 on 4 threads | 15.9 to 16.7 | 10.3 to 16.5 |

I guessed that the two locks would be nearly the whole cost. They are under half of it. In the other languages the
second crossing into C dominates: Rust added 25 ns, Java 63, Go 124 and Python 215 with the first version, and 12, 43, 99
and 333 with the last. Each is one noisy run.

## The example

- **The count, not the ids.** A merger can't tell a repeat by its id, since a refused event gets a new one. So it
  counts each writer's events, accepts them in one session at a time, and tells the count at each welcome.
- **Silence is a watermark that stands still**, not a quiet socket. That covers a refusing clock and an id never ended too.
- **The merger reads the clock**, or the last writer's acknowledged events would stay in it after that writer died.
- **Sockets are the cost.** 1,000 writers that send each millisecond make a million packets a second. So threads share
  the sockets, and acknowledgements go every 5 ms. On four busy cores 3 million events a second had a p99 lag of 14 ms
  from 100 writers, and 60 ms from 1,000.

The fault test passed with 292,000 events, of which 20,273 were stamped again. Four bugs were planted in the example:

| bug | the test said |
| --- | --- |
| release what is past, and accept any event | late |
| send again what the welcome had counted | twice, reordered |
| drop refused events | missing |
| accept a fenced session's events | a writer exits: the merger has lost count |
