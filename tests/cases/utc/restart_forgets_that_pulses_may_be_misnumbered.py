"""Right and trigger: as in fast_pulses_hide_a_step_within_ntp_error.py, but the NTP server errs by
as much as the step, so chronyd sees none. Once the reference has voted, its server restarts, except
in the control."""

import sys

import pulses
import receivers
import references


def step_unseen() -> None:
    receivers.step_by_a_fast_pulse(0.15)
    references.Truth.error[0] = references.wall_shift.value


receivers.set_up_anew(step_unseen)
pulses.wait_until(lambda: references.states() == ["good"] and pulses.follows_pulses(), 60)
if "control" not in sys.argv:
    pulses.processes["s1"].terminate()
    pulses.processes["s1"].wait()
    receivers.start_server()
    pulses.wait_until(lambda: references.states() == ["good"])
pulses.judge(8)
