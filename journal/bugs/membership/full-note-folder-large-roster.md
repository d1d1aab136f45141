# A full note folder stopped the servers

Found by a tester of the quorum, a model. With the folders full, a change to a roster of over 64 KiB ended two of
three servers.

**Cause.** Each slot reserved 64 KiB, but a note may hold a configuration and a frame.

**Fix.** The reserve follows from the limits on those two, and is 256 KiB.

**Cost.** About 570 KiB more memory for each server.

**Tests.** The case `full_note_folder_large_roster`.
