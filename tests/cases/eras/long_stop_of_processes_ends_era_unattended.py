"""Right: reads stay in order, and are refused while `status` counts down to a new era (C37).
Trigger: the scene of long_stop_of_processes_ends_era, with no operator."""

from restart import play_unattended

play_unattended(__file__)
