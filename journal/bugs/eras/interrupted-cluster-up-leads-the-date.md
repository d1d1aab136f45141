# An interrupted first `cluster up` put stamps ahead of the date

Found by a tester of the operator's tools, a model. After Ctrl-C in the first half second, the next start led the date
by 17 minutes.

**Cause.** A folder that had never run was taken for a used one, and recovered.

**Fix.** A file in the folder marks it as unfounded until the founding is done, which is before any host starts.

**Cost.** None.

**Tests.** The case `interrupted_cluster_up_leads_the_date`.
