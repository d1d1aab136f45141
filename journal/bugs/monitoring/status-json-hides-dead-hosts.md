# `/status.json` left out the hosts

A tester of the operator's tools, a model, found it. A follower's page had no hosts and no warning of dead ones, for anyone who fetched it less often than every 10 s.

**Cause.** A follower takes a census only while it is watched, and answered without one.

**Fix.** It takes one within the request if it has none. **Cost.** Such a request takes that much longer.

**Tests.** `tests/cases/monitoring/status_json_hides_dead_hosts.py`.
