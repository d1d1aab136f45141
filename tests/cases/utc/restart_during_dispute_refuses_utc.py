"""Right: while two references disagree, what this list last agreed on limits their edges, so UTC
only widens (docs/utc.md).
Trigger: s2's source jumps by 2 s, and then s3, which is no reference, is restarted. The control
restarts nothing."""

import signal
import sys
import time

import references
import sandbox

clock, processes = references.bring_up("iburst minpoll 0 maxpoll 0", references="s1,s2")
time.sleep(5)
# While s2's chronyd follows the jump, its vote spans both times, and so disputes nothing.
processes["c1"].send_signal(signal.SIGSTOP)
time.sleep(3)
references.Truth.error = [0, 2 * references.S, 0]
time.sleep(15)
processes["c1"].send_signal(signal.SIGCONT)
if references.watch(clock, 6)[2]:
    print("could not set the scene: reads were refused before the restart")
    sys.exit(2)
if sys.argv[1:] != ["control"]:
    processes["s3"].terminate()
    processes["s3"].wait()
    sandbox.server("s3")
time.sleep(3)
wrong, _, refused = references.watch(clock, 15)
print(f"reads of UTC were refused for {refused:.1f} s of 15, and wrong for {wrong:.1f} s")
sys.exit(1 if wrong or refused else 0)
