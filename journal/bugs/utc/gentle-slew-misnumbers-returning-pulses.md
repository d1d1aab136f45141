# A gentle slew misnumbered pulses that came back

Found by the clients' tester, a model. With `rate 100`, the wall clock was slewed by 6.5 ms at 80 ppm while the pulses were away. They came back one period off, and UTC missed by 9.8 ms in the state `good`. Release 0.5.0 does the same.

**Cause.** Each of chronyd's replies may move by the oscillator's drift without counting as a move. Those allowances added up to over half a period.

**Fix.** Once drift has had time for half a period, a pulse is bound by the earlier samples, if it follows a dropout or strays from them by that much.

**Considered, and not built.** Binding every pulse so. A noisy receiver would then widen with each sample.

**Cost.** With no `pulse_rate`, a receiver whose samples are over 1 ms wide or noisy gets wider with each dropout or stray sample, until chronyd restarts or a better source bears it out. That was not measured. No read's path changes.

**Test.** The case of this name.
