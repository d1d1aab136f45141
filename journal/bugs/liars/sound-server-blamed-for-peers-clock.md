# A sound server was blamed for a peer's clock

Found by a tester of the fixes to the time core, a model. Beside a server at 200 ppm, a sound one counted 3 to 6 clock
faults a minute. In 0.3.0 it counted none.

**Cause.** [One contradicted link](../scopes/seed-66006577.md) gives an unpinned anchor a new oscillator, and the server
that was told counted that as its own fault.

**Rule: blame takes as many witnesses as time does.** A probe now says whether the anchor is *refuted*, by two anchors of one site as in
0.3.0, or only *disputed*. Both give a new oscillator. A dispute gives a line in the log, and no alarm or fault. So a clock that only one
peer can prove wrong raises no alarm, as in 0.3.0. An anchor of 0.3.0 ignores a dispute.

Tests: `sound_server_blamed_for_peers_clock`, and `Blame.*`. The case `old_dispute_outvotes_sound_servers` had been changed to let this
alarm pass, and is as its tester wrote it again.
