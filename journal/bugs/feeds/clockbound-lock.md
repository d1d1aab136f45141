# Any local user could keep the agent from starting

Found by a tester of security and overload, a model. `flock /run/clockbound sleep inf` got the lock at the agent's next
restart, and every start then failed.

Whoever can read a file can lock it, and a feed that failed ended the agent. `lock_file` now locks a folder that others
can read through a private `.lock` in it, which covers a server's `data_dir` too. A feed that can't have its folder or
its port logs that and keeps trying, while the page is served. An agent whose `listen` port is taken uses another.

So a wrong `clockbound_dir` or `ntp` shows in the log, and no longer in the exit status.

`Files.ThoseWhoCanOnlyReadAFolderCannotTakeItsLock`, `Segments.ComeOnceTheirFolderIsFreeAndDoNotHoldUpTheAgent`,
`Daemon.SyncsFromAnotherPortIfItsOwnIsTaken` and the case `clockbound_lock` show it.
