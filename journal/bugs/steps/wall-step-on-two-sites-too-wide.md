# A step of every wall clock left one of two sites wide

Found by a tester of the clocks, a model.

Two sites 16 ms apart stepped their wall clocks by 100 ms. One cleared its doubt first, and the other covered the step and took
its time from afar: 8 ms, and over 5 ms for 23 s. The cause and the fix are those of
[the step that ended the era](wall-step-on-two-sites-ends-era.md).

Test: `wall_step_on_two_sites_too_wide`.
