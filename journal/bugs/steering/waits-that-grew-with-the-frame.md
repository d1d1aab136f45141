# Two waits grew with `frame_ms`

Found by a model that played the swarm's files at `frame_ms` 10000. Neither wait has anything to do with frames. Nothing changes at the default, and we found no cost.

**The steerer waited three frames before it made itself an anchor,** as it must in a site of two. Each change in the site's load began that wait again. So the site's hosts had no scope of their
own for 35 s, and in 5 of 20 seeds for over two minutes. **It now waits 2 s at most.**

**A server that had dropped its time sat out two frames,** so that peers with the same fault could find that out. After two of three servers had slept for 0.2 s, hosts reached 8.9 ms. Peers find out when they poll,
which is now [every 200 ms](long-frames-skipped-after-crash.md). **So it sits out two polls.**

After an outage of all servers, long frames still delay the recovery by a period or more.

Tests: `steerer-is-needed-between-long-frames.toml` and `servers-sleep-between-long-frames.toml`, in `tests/sim/faults`.
