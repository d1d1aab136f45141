# `member add` overwrote an edited `server.toml`

Found by a tester of the operator's tools, a model. One misspelt key in the file, and the command put the defaults
back and exited 0.

**Cause.** Any error in reading the file counted as no file.

**Fix.** A file that is there and does not load stops the command with its error.

**Cost.** A file with a host name that this machine cannot resolve needs `--no-files`.

**Tests.** The case `member_add_overwrites_edited_config`.
