# Go's Close kept the pages mapped

Found by a model that tried to break [the fix for a close beside a call](remote-calls-end-go-and-stall-java.md). It was in no release. A service with 1 GiB of live data opened and closed a clock for each request, and its mappings piled up to the kernel's limit.

**Cause.** That fix left the handle to a finalizer. The collector goes by Go's heap, and knows nothing of mappings.

**Rule: `Close` takes the handle away, waits for the calls that have it, and frees it.** Each thread shows in a hazard pointer which handle it is using (`calls.go`). Calls that need not be fast take a lock instead. Java already waits and frees, and uses no finalizer.

| `Now`, on a busy machine, 100 alternating runs | median | fastest tenth |
| --- | --- | --- |
| the finalizer | 98 ns | 83 ns |
| a hazard pointer with a fence in each call, the first attempt | 103 ns | 87 ns |
| **a hazard pointer, and `membarrier` in `Close`** | 97 ns | 85 ns |

A count of calls was not built, since all readers would write to it.

**Cost.** One `membarrier` for each `Close`. Where the kernel refuses that at the start, each call makes the fence. If a program forbids it later, `Close` gives `ErrSystem` and leaves the handle unfreed.

**Tests.** The case `go_close_keeps_the_pages_mapped`, and `TestCloseFreesAClockAtOnceBesideReadsOnThreadsThatEnd`.
