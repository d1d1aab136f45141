# A server on a read-only disk no longer started

Found by a tester of the fixes, a model. It came with [the private lock file](../feeds/clockbound-lock.md), which was opened
for writing.

That file is now opened for reading, which is all that a lock takes. If it can't be made, the folder itself is locked.

The case `read_only_data_folder_stops_server` shows it.
