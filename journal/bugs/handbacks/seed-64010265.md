# The simulator called a wait needless that was not

Found by the swarm, at seeds 64010265 and 64065331. The fault was the judge's.

It failed any countdown while three hosts could read. With `refuse_ms = 4`, the third was in another site, and its vote arrived 4.1 ms wide.
No server may count that, since the wait for an era rests on refusing such spans.

The judge now adds the hop to each host's width, and fails a countdown if three votes would reach any one site within the limit.

Tests: `seed-64010265` and `seed-64065331`.
