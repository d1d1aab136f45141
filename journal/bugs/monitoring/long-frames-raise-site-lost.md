# Long frames raised SpanclockSiteLost

Found by the tester of the operator's tools, a model, before any release. With `frame_ms` 10000 and no fault, `site_steered` was 0 for most of the time.

**Cause.** A site's last pin was held against the present, with a fixed 3 s.

**Fix.** Those count from when the next frame is due.

**Cost.** A lost site is reported up to one frame's period later.

**Test.** The case `long_frames_raise_site_lost`.
