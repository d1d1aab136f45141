# One new host cancelled the word of three old ones

Found by a tester of this release's fixes, a model. All processes stopped for 25 s, and a new host started with them. The old hosts were still 8.2 ms wide 15 s later.

**Cause.** [An attempt](originals-go-on-unheard-by-hosts.md) to have restarted servers ask for a witness before they narrow.

**Fix.** It was undone, and no release had it. So the bug that it was for is open again.

**Test.** The case `one_new_host_voids_three_witnesses`.
