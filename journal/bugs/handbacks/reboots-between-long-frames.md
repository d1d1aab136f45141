# Recovery takes longer than 3 s at long periods

Found by a tester of the time core, a model, in recorded runs at `frame_ms` 10000: after reboots, hosts stayed near 8 ms for over 18 s. A tester of the fixes saw 4 s at `poll_ms` 1500.
In the simulator, hosts need 11.4 s after all servers reboot at `frame_ms` 10000, and 0.09 s at the default. No read is wrong.

**Cause.** Spans narrow and scopes begin only with a frame, and a host tries again only with its next round.

**Open, for lack of time.** Frames already come early while an anchor is silent or unpinned. Making them early while pins are narrowing too was not tried.
The manual now [says what each long period delays](../../../docs/configuration.md#long-periods), which is no fix.

**Test.** The case `reboots-between-long-frames`, which is expected to fail.
