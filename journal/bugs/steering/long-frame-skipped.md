# A frame was skipped at a long `frame_ms`

Found by a tester of stress, a model.

With `frame_ms = 10000` and no fault, frames came 20 s apart, and hosts passed 5 ms. A frame that would pass the saved horizon is
preceded by a repeat of the last, and the steerer then waited a whole period. It now probes again at once.

Tests: `long_frame_skipped`, and `tests/sim/faults/steering/frames-ten-seconds-apart.toml`.
