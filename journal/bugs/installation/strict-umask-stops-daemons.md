# The manual's steps left the daemons' configuration unreadable

A tester of the operator's tools, a model, saw it in the manual. With a umask of 077, at `init` or at the copy, `server.toml` and `agent.toml` reached `/etc/spanclock` as root's alone.

**Cause.** The steps copied them with `cp`, which keeps the source's mode less the umask.

**Fix.** They use `install -m 644` for the configuration. Keys still go by `cp`, which in a rotation keeps the old file's owner and group.

**Rejected.** Setting the mode in `tmpfiles.d`, which would undo a narrower one of the operator's at each boot.

**Cost.** None.

**Test.** The case `strict_umask_stops_daemons`, which runs the manual's own lines.
