# A gentle slew misnumbered pulses that came back

Found by the clients' tester, a model. With `rate 100`, the wall clock was slewed by 6.5 ms at 80 ppm while the pulses were away. They came back one period off, and UTC missed by 9.8 ms in the state `good`. Release 0.5.0 does the same.

**Cause.** Each of chronyd's replies may move by the oscillator's drift without counting as a move. Those allowances added up to over half a period.

**Fix.** Once drift has had time for half a period, a pulse is bound by the earlier samples, if it follows a dropout or strays from them by that much.

**Considered, and not built.** Binding every pulse so. A noisy receiver would then widen with each sample.

**The first fix was wrong twice,** as its tester, a model, showed. It forgot the 1 ms that counts as no move (`brisker_slew_misnumbers_returning_pulses`). And it let each dropout add a receiver's whole width, from 50 to 104 ms (`dropout_widens_a_sound_receiver`). The slip is now at most twice the drift.

**Cost.** With no `pulse_rate`, a receiver that is over 1 ms wide or noisy still gets wider with each dropout or stray sample, by up to twice the drift since its last one. Under the first fix, one with 4 ms of noise was 16 ms wide, against 5 in 0.5.0. That was not measured again. No read's path changes.

**Test.** The case of this name.
