# A server whose file named another site than the roster went unnamed

Seen by two testers, of the core and of the operator's tools, both models. It raised a false alarm about a floor, and `status --check` failed without a cause.

**Cause.** The server went by its file, and all others by the roster. So it used the floors of a site that it may not be in, and nothing compared the two.

**Fix.** Nothing shows which is true. So while they differ it takes and gives no time, still votes, and says why. It goes on by itself once the roster agrees.

**Cost.** Such a server's hosts use the others of their site.

**Test.** The case `server_in_wrong_site_is_not_named`.
