# A server that was started under a former name had retired keys

Found by the tester of the operator's tools, a model. After a restore, the runbook says to start a server under a name from the old roster. That name's folder had missed a rotation, so `recover` failed.

**Cause.** [Only members get new keys](rotation-rekeys-removed-server.md), where 0.5.0 wrote all folders.

**Fix.** All servers have the same `server.keys`, so the runbook now says to give it a present one. With that step the tester's script passes. No code changed.

**Cost.** One more step in that restore.
