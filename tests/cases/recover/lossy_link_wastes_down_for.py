"""Right: after most servers restarted, a true `recover --down-for` narrows spans at once, in each
scope of every site that runs and is in reach (C76, C6). It would also be right to fail, and work
when repeated.
Trigger: all servers restart after 4 minutes, which pass here by advancing every clock alike. All
are back, and all hosts read. While the command runs, the link between the two sites loses 60% of
its packets. The command is then repeated on a sound network. Since losses are random, there are up
to eight such outages. The control has one, and loses no packet."""

from lossy_word import play

play(per_mille=600, outages=8, limit_ms=10)
