"""Right: once every process is back on a machine that kept running, reads succeed again within 3 s,
with no operator (B2, C7). Release 0.4.0 did that.
Trigger: all servers and agents stop for 15 minutes. In the control an operator says for how
long."""

from pathlib import Path

from restart import play_unaided

play_unaided(Path(__file__).with_name("long_stop_of_processes_ends_era.py"))
