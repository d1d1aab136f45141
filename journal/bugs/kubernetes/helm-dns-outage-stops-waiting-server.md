# An outage of DNS let a waiting server stop

**Found by** testers of the chart, models, as two leads. With one server down and another waiting to stop, 10 s without DNS
ended the wait, and the second server stopped. No release had this.

**Cause.** `member wait-to-stop` took any failure to resolve the seeds for an uninstall.

**Fix.** Only a name server that denies the names is evidence of that. While it fails or is silent, the wait goes on.

**The way out.** The manual gave `kubectl delete pod --grace-period=1` for ending a wait. By Kubernetes' own bug reports, a
kubelet lets a hook that has begun run on. So the hook now notes its process id, and the manual's command ends that process.
No real kubelet has been tried with either.

**Cost.** Where DNS fails for unknown names instead of denying them, an uninstall needs that command too.

**Tests.** The case `helm_dns_outage_stops_waiting_server`, which also runs the manual's command.
