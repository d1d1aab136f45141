# A change of pageFolder stranded readers

**Found by** a tester of the packages, the chart and the alert rules, a model. Helm failed on the volume, whose path can't
change, but had moved the agents already. Applications were refused for good, while every pod was ready.

**Cause.** Nothing checked the value before Helm began to apply the manifests.

**Fix.** The chart looks up the existing volumes, or else the agents, and refuses another folder before anything changes. The
volumes come first, so that a release that is split already can go back.

**Cost.** A tool that only renders the chart can't look anything up.

**Tests.** The case `helm_page_folder_strands_readers`.
