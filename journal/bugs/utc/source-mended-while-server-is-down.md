# A source that was mended while the server was down stayed unused

Found by a tester of the fixes to UTC, a model. An NTP source had been ten minutes ahead. After it was mended and chronyd restarted, the reference took no measurement, by the code for ten minutes.

**Cause.** The server had missed chronyd's own correction, and took it for a step back. [The first fix for `xleave`](step-back-beside-restart-misplaces-xleave.md) then waited for as long as the step was.

**Fix.** Of the measurements that the server sees come, only the first can be from before the restart. So [only that is passed over](step-back-before-first-start-misplaces-xleave.md).

**Test.** The case `source_mended_while_server_is_down`.
