# Where the manual contradicted itself

A model listed all promises of 0.3.0 ([the list](../tests/cases/promises.md)), and found 24 places in which two pages
disagreed. Each was settled against the code. Where the code keeps the stronger promise, that one stands.

| the pages disagreed on | settled |
| --- | --- |
| 17 or 12 minutes to the refusal limit | Both hold: at least 12 for a host's span, at most 17 for any. [The safety argument](../docs/safety.md) needs the longer. |
| a majority, or seven eighths | A majority, unless most servers reboot together. |
| when one liar in each site is outvoted | See [the safety argument](../docs/safety.md). A site of two loses width to a liar, and no order. |
| how long a frozen host is wrong (in two places) | Until its wall clock is stepped or it syncs. Small errors can last longer, and the guarantees now link to that. |
| slews | They change no span, but for a fast slew both ways within one sync. |
| when the cluster waits | Also when a host knows of a change that the disks lack. Going on would lose it. |
| width after a majority was lost | As before only if the servers can prove that nobody steered. |
| who makes a site unmasked | The operator, `cluster up`, or feature level 1. |
| removing or adding first | Remove first. If that is refused, add first. |
| how fast a span grows | At the drift bound, which includes steering. |
| a step on every server | The row is about one site's servers. The next has two sites. |
| "every packet is authenticated" | All but the HTTP port and NTP, which are read-only. |
| a cluster that nobody founded | It begins after the wait. |
| whether ids are unique | By chance, which the API's page puts a number to. Certainty would need a name for each thread from the servers. |
| negative timeouts | No limit in C; already over in C++, as in `std::chrono`. |
| a page that is cut short | [Fixed in the product](bugs/library/cut-page-ends-masked-reader.md), but for programs that take the signal over. |
| how far an id leads | By at most 510 ms: the library refuses to raise one further. A raised id can pass twice `refuse_ms` by 10 ms, but only if it was raised to a time that is no stamp of its scope. |
| the condition for UTC | Most references right within 4 s of when the host last heard them agree. |
| eras | Ordered, but `compare_readings` won't vouch for an operator's word. |
| when a queue is full | Cancelled waits count for up to a second. |
| required fields of a ledger | A record with a stamp needs no span. |
| the same calls in C++ | `next_ids_after` is called through the handle. Reads throw, and waits ride refusals out. |
| `fork` | A handle crosses it, and a queue doesn't. |
