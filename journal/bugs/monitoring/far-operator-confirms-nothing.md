# No change was confirmed from 500 ms away

Found by a tester of the core, a model. With that round trip, `settings set` and `recover` always exited 3.

**Cause.** A turn of asking lasted 500 ms, and the next dropped its answers. The 250 ms for which a look waits for silent members had the same fault.

**Fix.** A look measures its round trips, by the time of sending in each nonce. A turn lasts at least three, and a look waits at least two.

**Cost.** None under 125 ms. The list of hosts still gives a server 750 ms.

**Tests.** The case `far_operator_confirms_nothing`, and `OperationTest.HearsAllAndConfirms*`.
