# After a lag, each lost reply stopped frames for a second

Found by the swarm, at seed 71021497. For some seconds after a site's lag of 1 s had ended, all sites were four times as wide as the network allows.

**Cause.** The lag had stretched the steerer's wait for replies to 1.5 s, and that shrinks by an eighth with each round. With 3% loss and twelve anchors many rounds lacked a reply, and each sat out the whole wait.

**Rule: once the replies that set the pace are in, the rest get half as long again as those took,** or a frame's period.

The seed itself had come to pass by chance, and 5 of 40 others of its file still failed. Now none does. Test: `tests/sim/faults/hosts/lost-replies-after-a-lag.toml`.
