# Growing the page under running programs

**Problem.** Scopes need two more slots and the cluster's id, and the page's 4,096 bytes were full. The library
of 0.1 refuses any other version, and no wait rides that out. So a new version number would have stopped every
running program, and every container with its own copy, at the moment that its host's agent was upgraded.

| option | outcome |
| --- | --- |
| a new layout, and a restart of every program | safe, but an upgrade stops the main job |
| a new layout, and a copy of the cluster's slot where the old library looks | two slots to keep alike, and a migration |
| keep the first 4,096 bytes, and add behind them | chosen |

The old library ignores the page's size and one spare word of the slot. The field that it takes for the version now
means the oldest version that can read the page. The spare word holds a key made of the cluster and the scope. The
read path already compared one such key, for the clocks, once a tick, so refusing another cluster costs a read nothing.

By hand, the released library read a page 3.8 million times while its agent was killed and the new one took over,
with every server down. No read failed, and the new agent went on from the old span.

The price: `Slot` and the 10 µs margin are now fixed, and a test says so.

**When does a handle choose its cluster?** Not at `open`: a page may come later, or from an agent that was
misconfigured and never synced. It chooses with its first span, since only then has a program anything to compare.

**A wrong turn.** Checking the scope at `open` used up the reader's one look a second for a new page. A child in a new
time namespace was then refused for that second. The test for namespaces caught it.
