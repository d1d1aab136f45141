# Eight cases set no scene on another machine

Found by CI on a guest with slower wake-ups. One of each kind was tried on 0.4.0, and set no scene there either. No verdict or limit has changed.

**Seven cases of pulses** set none in about two runs of five. chronyd takes no pulse until it knows its rate, and one burst of NTP didn't always tell it. Its first start now has a drift
file. `pulses_hide_a_step_before_first_start` is still wrong on 0.4.0 with one. The others were not run on the code that had their bugs.

**`one_way_jitter_restores_disproved_floor`** left 0.5 ms for a round trip to beat the floor by. Only 4 of 48 hosts saw a beat, where the scene needs 24. With 0.75 ms it was 13, and with
1 ms 29. The case now lowers the delay in steps until half have, and then watches for 17 s at least.
