# A long stop of all processes ended the era if one host was new

Found by a tester of these fixes, a model. After 15 minutes the spans were past the refusal limit, and only the credit for the gap could have pinned a site.

It has [the same cause and fix](bug-one-new-host-voids-three-witnesses.md) as another bug.

**Test.** The case `long_stop_of_processes_ends_era`.
