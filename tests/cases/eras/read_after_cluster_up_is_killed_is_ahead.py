"""Right: a new era begins above all earlier reads (C4), also under `cluster up` (O14).
Trigger: as in read_after_cluster_up_ends_is_ahead, but `cluster up` is killed."""
import signal
import sys

from slow_reboot import play

play(0 if "control" in sys.argv else 20, reads_on_s=20, ending=signal.SIGKILL)
