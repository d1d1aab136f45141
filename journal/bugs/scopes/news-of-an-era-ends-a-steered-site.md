# News of an era cost a steered site its time

A model found three forms on real processes.

**How it showed.** A cut-off site heard of a new era through a link that came up for 20 ms, and refused reads until the heal. Another widened to 10 ms because the cluster had restarted before the heal. A connected site stayed an hour behind a new era, on leases, and would have for 277 days.

**Cause.** A server dropped its leases on hearing of an era, and a steerer made no frame in an era that it knew to have ended. It carried its line over only by a birth, which a gap rules out. Nothing made a narrow line resume.

**Fix.** Servers keep leases across eras, as hosts did. A term that has lost no frame carries its line into any era, by one rule in `footing_of`. A line that lags by over 10 s resumes, and `status` warns of any that is too far off for a base span.
The carry is now a step of the model. Its proof needs the count to begin again there.

**Cost.** A lagging site refuses reads for about 2 s as it steps forward.

**Tests.** `Leases.ATimeThatIsStillSteered*`, and `link-flickers-after-a-new-era`, `cluster-restarts-before-a-site-joins-its-era` and `connected-site-lags-a-new-era` in `tests/sim/faults/scopes`.
The first version of the flicker's scenario passed on 0.7.0, because its servers rebooted and so could elect nobody without the site.
