# A slow liar in a site of two leaves spans wide for seconds

Found by the swarm, at seed 91003277. **Open.** It costs width only: 0.6 ms, 3 s after the fault, where 0.45 is allowed. 18 of 20 seeds of the file fail.

One of a site's two servers runs 497 ppm slow for 11 s. Only its peer is near enough to see that, and one against one says nothing of who lies. So their link begins again about once a second,
both keep their pins, and all other anchors widen to fit both rows: to 0.7 ms, and 1 ms in the region's scope. That is lost at 150 ppm, which takes 6 s.

**Not tried.** Leaving both without pins would spare the others, but their own site's hosts would then widen at the drift bound, which is worse than what anyone gets now.

Test, expected to fail: `tests/cases/scopes/seed-91003277.toml`.
