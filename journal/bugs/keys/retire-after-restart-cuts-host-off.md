# An empty list passed for a complete one

A tester of the operator's tools, a model, found it. Just after a rolling restart, `key rotate retire` saw no lagging host, and cut one off.

**Cause.** A restarted server's list is empty until its hosts' next cards are due, and nothing said so.

**Fix.** A server says how long it has listened. A host tells as many servers as it needs to believe. So the list is incomplete while two of a site, or one
that is believed alone, have not listened for a card's period, a second and two polls. An agent sees a reboot, and sends its card at once, so then only the polls count.

**Cost.** A rolling restart that is gated on `status --check` takes up to 5 s for each server.

**Tests.** `tests/cases/keys/retire_after_restart_cuts_host_off.py`, and `Servers.TwoNewListsOfOneSiteMayHideAHost`.
