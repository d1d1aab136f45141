# A failed look at the page listed an old list as clear

Found by a model that read the code for failures that count as answers. It was not reproduced: the page must become unreadable between two looks that follow each other at once.

`spanclock doubtful` reads the page, waits until syncs have tested the reads, and reads it again. If that last look failed, it printed the first list, with clear time up to the test. A window that the test had found was missing from it.

**Rule: no last look, no clear time.** The command prints the windows that it knows, and fails.
