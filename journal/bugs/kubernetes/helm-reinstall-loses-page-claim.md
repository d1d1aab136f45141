# A reinstall lost the page's claim

**Found by** a tester of the packages, the chart and the alert rules, a model. After `helm uninstall` and `helm install`, new
applications stayed Pending, and the claim vanished with the last old one.

**Cause.** The install adopted a claim that was being deleted, and that only a running pod kept.

**Fix.** Claims and their volumes outlive the release, as applications do.

**Cost.** Taking the page from a namespace means deleting its claim by hand.

**Tests.** The case `helm_reinstall_loses_page_claim`.
