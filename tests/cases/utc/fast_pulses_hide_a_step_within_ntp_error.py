"""Right and trigger: as in wide_ntp_source_numbers_fast_pulses.py, but at a first setup, where the
cluster has no UTC to hold against the step."""

import sys

import pulses
import receivers

receivers.set_up_anew(
    lambda: receivers.step_by_a_fast_pulse(0.005 if "control" in sys.argv else 0.15)
)
pulses.judge(12)
