# One restart dropped dead hosts from the list

A tester of the operator's tools, a model, found it. 3 of 30 dead hosts left the list when one server of three restarted.

**Cause.** A dead host falls silent at its servers at different moments. A census in between took it to have moved, and had it forgotten at all but one.

**Fix.** It has moved only if its freshest card is under half as old as the silent ones. It costs nothing.

**Tests.** `tests/cases/monitoring/dead_host_lost_with_one_server.py`, and `Servers.ADeadHostStaysOnEachListThoughItFallsSilentOnOneFirst`.
