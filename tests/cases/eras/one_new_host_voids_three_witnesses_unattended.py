"""Right: reads stay in order, and the width falls by 0.05 to 0.15 ms a second (C38).
Trigger: the scene of one_new_host_voids_three_witnesses, with no operator."""

from restart import play_unattended

play_unattended(__file__)
