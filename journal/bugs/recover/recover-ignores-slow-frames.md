# `recover` missed a majority that made frames slowly

Found by a reviewer of membership, a model. At `frame_ms` 10000 a hasty `recover` evicted a working majority, although
a host reached both sides.

**Cause.** The servers watched their hosts for 3 s or two polls. A host shows a steerer elsewhere only by its new
frames.

**Fix.** The watch lasts two of the slowest period known: the poll, the time between frames, or a host's own poll.

**Cost.** With frames over 1.5 s apart, `recover` and `found` listen for longer.

**Tests.** The case `recover_ignores_slow_frames`, and `Order.WaitsForTwoFramesOfTheOthers`.
