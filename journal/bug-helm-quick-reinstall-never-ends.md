# An install just after an uninstall never ended

Found by a tester of the chart, a model. One old server stopped and was never made again, and the others waited for it.

**Cause.** [The hook](bug-helm-upgrade-takes-second-server.md) takes 10 s without the cluster's names for an uninstall. The new Service brought them back sooner,
and the new StatefulSet made no pod while an old one of a lower number was there.

**Fix.** The chart refuses to install while a server's pod of that release is being deleted.

**Rejected.** An id of the install in the Service's selector would drop the running pods from it in the upgrade that added it.

**Cost.** An install lists the namespace's pods, and may have to be repeated. A tool that only renders the chart gets no such check.

**Test.** The case `helm_quick_reinstall_never_ends`.
