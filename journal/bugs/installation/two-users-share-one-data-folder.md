# Two users ran servers on one data folder

A tester of this release's fixes, a model, found it. Root started a server, the folder's owner started another on the same `data_dir`, and both ran. 0.3.0 refused the second.

**Cause.** A folder that others can read is locked by its `.lock`. After any failure to open that, the folder itself was locked, which the holder of `.lock` doesn't hold.

**Fix.** The folder stands in only where there is no `.lock`, and none can be made.

**Cost.** A `.lock` that root has left keeps another user's daemon from starting until it is deleted or given to that user. The error names it.

**Tests.** `tests/cases/installation/two_users_share_one_data_folder.py`, and `Files.AFolderIsNotLockedPastALockFileThatCannotBeOpened`.
