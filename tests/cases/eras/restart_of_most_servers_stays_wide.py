"""Right: once every process is back on a machine that kept running,
the half-width is under 5 ms within 3 s, with no operator (B2, C7). Release 0.4.0 did that.
Trigger: all servers and agents stop for 25 s. In the control an operator says for how long."""

from pathlib import Path

from restart import play_unaided

play_unaided(Path(__file__).with_name("one_new_host_voids_three_witnesses.py"))
