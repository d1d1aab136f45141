# Remote reads failed while their key file was being copied

Found by a tester of packaging, a model. `cp` onto `host.keys` empties it for a moment, and reads in that moment gave
`CONFIG`.

A handle now goes on with its last keys while the file can't be loaded, as the daemons do, and gives `CONFIG` only if no
server then answers. So deleting the file no longer stops a running reader; retiring the key does.

`Remote.ItsKeysOutlastAFileThatIsBeingCopied` and the case `key_copy_fails_remote_reads` show it.
