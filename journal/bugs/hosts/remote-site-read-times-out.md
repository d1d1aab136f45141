# Remote reads in a slow site's scope timed out with no fault

Found by a tester of the record of clients' requests, a model. In a site whose own round trip was longer than that to
another, all but the first few reads in the site's scope timed out.

The handle moved to the other site for its width. The cause and the fix are [those of a site that is cut
off](../library/remote-site-read-hangs-while-away.md). The case `remote_site_read_times_out` shows it.
