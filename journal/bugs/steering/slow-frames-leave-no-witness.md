# With slow frames, a server in doubt found no witness

Found by a tester of this release's fixes, a model.

With `frame_ms = 300`, a step of every wall clock of two sites [still ended the era](../steps/wall-step-on-two-sites-ends-era.md). A server polled once a
frame, but covered the step after 250 ms. In doubt it now polls at least every 50 ms.

Test: `slow_frames_leave_no_witness`.
