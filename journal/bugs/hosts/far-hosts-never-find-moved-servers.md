# Hosts of another site never found servers that had moved

Found by a tester of the time core, a model.

All servers rebooted at new addresses, and the seeds followed. Hosts with no servers of their own site went on asking the old addresses, and
the time was lost. Their races reached the new ones, but a reply with no time can't win a race.

**Rule: while the site in use gives no time, its directory is taken from a reply that has none.** A host also asks for its own
site's directory by name, since a server of another site may have taken over the address.

Tests: `far_hosts_never_find_moved_servers`, and `Sites.HostsFindTheSiteThatTheyUseAgainAfterItHasLostItsTimeAndItsServers`.
