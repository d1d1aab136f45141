# A restart ends an open window early

Found by reading, by the model that wrote the missing test for a window that had ended before a restart (K29).

A host that is cut off jumps 30 s ahead, reads, and jumps back. The agent then knows how far its window must reach, but its notes had only the jumps, and it had seen only the one back.
If it restarted before it synced, the window ended at that sync, 30 s below the wrong stamps.

While a window is open, the notes now give that reach as a jump forward. No format changes. After such a restart, the window is longer than it needs to be, by the time from its start to the sync.

Tests: `Windows.NotEvenIfTheAgentRestartsBeforeItSyncs`, and `DoubtBook.ALaterWindow*` for the earlier fix.
