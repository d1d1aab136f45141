# With long frames, time never leaned toward UTC

Found by a tester of the time core, a model. With `frame_ms` 3000 it closed nothing in 41 s.

It has the cause and the fix of [long frames and the poll](../steering/long-frames-void-the-poll.md).

Test: `long_frames_never_lean_to_utc`.
