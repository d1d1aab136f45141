# A server reboots while the site that links it is away

Found by the swarm, at seed 64079351. **Fixed** with [seed 64086677](seed-64086677.md).
