# No word could narrow a site with an even number of servers

Found by a search around the word in the simulator. At feature level 4, a site of four servers lost power for 30 s, and came back 17.5 ms wide by its ties.
A true `recover --site --no-host-survived` was refused, since "the scope has its time". With three servers it worked.

**Cause.** The word is refused if a voter remembers a frame, which shows that a server has survived. But an even scope has a voter from outside, which survives the power cut and holds no span of it.

**Fix.** Only the scope's own servers count for that. Order doesn't rest on it: voters that have forgotten hide the same frames, and the word covers those.

**Test.** `tests/sim/faults/scopes/even-site-vouched-for-after-losing-power.toml`.
