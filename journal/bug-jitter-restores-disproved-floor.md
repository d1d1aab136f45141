# Jitter restores a disproved floor

Found by a tester of the last fixes to floors and commands, a model. With a floor that was too high and 8 ms of jitter, 15 of 32 sound hosts used it again after they had disproved it,
and read up to 3.7 ms out of order. In 0.3.0, 28 of 32 did.

**Cause.** By reading: in `FloorTrial::weigh`, a server that did not beat the floor can only count for restoring it. So three lucky exchanges pass for the mark of a lost time.

**Open; no fix has been tried.** An unmarked exchange could count against the floor, or only a beat well over the path's jitter be excused.

**Test.** The case `jitter_restores_disproved_floor`, which is expected to fail.
