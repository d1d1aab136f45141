# With a prefix of one's own, no language's package built

Found by a tester of the ledger tools and the manual, a model. The manual's `export` line served only tools that ask
pkg-config, which Go, Rust and Python don't. It now sets `CPATH` and `LIBRARY_PATH` too.

The case `own_prefix_builds_no_binding` runs that line.
