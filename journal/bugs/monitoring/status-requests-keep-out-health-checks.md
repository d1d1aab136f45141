# Requests for the status kept out health checks

Found by the tester of stress, a model. With a site down, one client asked for `/status.json` 1,200 times a second and hung up each time. 24 of 40 health checks failed.

**Cause.** Each handler waited for the survey, for up to 900 ms, and kept its socket after its client had gone.

**Rule: at most 32 requests wait** (`SharedReply`). The others get the last survey at once if it is under 4.5 s old, and otherwise 503. We found no cost below that number.

**Tests.** The case `status_requests_keep_out_health_checks`, and `SharedReply.*`.
