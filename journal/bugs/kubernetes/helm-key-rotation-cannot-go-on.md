# Keys couldn't be rotated by the chart's manual

**Found by** a tester of the packages, the chart and the alert rules, a model. `key rotate use` found no server from the
machine where `init` had run, and no folder in a pod. So it worked only with `--force`.

**Cause.** The folder's `admin.toml` holds placeholders, and the pods' addresses may be out of that machine's reach.

**Fix.** The manual's steps run the command in a server's pod, on a copy of the folder in memory and with the pod's
`admin.toml`, and bring the result back. The check for nodes that lag stays on.

**Tests.** The case `helm_key_rotation_cannot_go_on` now runs the manual's own steps, all three, and sees `use` refused while
nodes lag.
