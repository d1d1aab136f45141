# A data folder on NFS stopped an upgraded server

Found by a tester of the packages and the chart, a model. A server that ran under 0.3.0 exited 1 at every start, if its group could read that folder, as on the chart's volumes.
It was shown with a stand-in for `flock`, by the rule in its manual page, and not on a real mount.

**Cause.** The new `.lock` file was opened for reading. Over NFS an exclusive lock needs a file that is open for writing.

**Fix.** It is opened for writing where that is allowed.

**Cost.** None.

**Test.** The case `data_folder_on_nfs_stops_server`.
