# A far site never resumed after a power cut

A model found it on real processes.

**How it showed.** A site with cluster time at 140 ms still refused its own scope 150 s after a power cut.

**Cause.** A resume is cluster time padded by the offset, which came to 265 ms. A pin that can't be read was dropped, so no frame narrowed it.

**Fix.** A resume need only lie within two and a half refusal limits of cluster time, which z3 proves to be enough. The cluster also aims its offset no higher than its widest site can resume with. The site now reads after 11 s.

**Failed attempt.** The trial's cap kept an eighth of the room to spare at any limit. At a limit of 20 ms that made a new region 2.2 ms wide, to save a few seconds. The cap now gives back what the slew removes in 10 s.

**Cost.** Where cluster time is over 0.43 of the default limit wide, scopes are born wider.

**Tests.** `far-site-resumes-beside-anchor-sites` and `site-resumes-too-wide-to-read` in `tests/sim/faults/scopes`, and `ScopeOffset.ItRises*`.
