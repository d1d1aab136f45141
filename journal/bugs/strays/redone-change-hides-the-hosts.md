# A change that was made again hid the hosts from `recover`

Found by the tester of the core, a model. A regression from [`Forks`](changes-make-strays-outnumber-the-cluster.md). Servers were restored from a backup that lacked a change, and the operator made it again.
`recover --no-host-survived` was then taken beside four hosts that could read.

**Cause.** A host echoes nothing to a stray. The server allowed for that by its whole count of changes, but had told the host the shared count.

**Rule.** A request whose reply has the shorter count is live.

**Cost.** Such a request counts against a word though it echoes nothing. Not measured.

**Left.** Those hosts don't give the time back, so the era ends. `status` doesn't name the change that they know.

**Test.** The case of this name.
