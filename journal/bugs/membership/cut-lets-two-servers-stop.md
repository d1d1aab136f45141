# Beside a harmless cut, two servers were let go together

Found by a tester of these fixes, a model. Of four servers two were cut apart, and `member wait-to-stop` let a second stop 0.7 s after the first.

**Cause.** [Making sure of a cut](../monitoring/followers-cut-apart-look-healthy.md) takes 0.9 s, so the command judged its turn and the others' readiness by answers of different ages.

**Fix.** After such a look it takes a quick one, and keeps only the cuts from the first.

**Cost.** Beside a cut its looks are over a second apart, so it may miss a turn.

**Test.** The case `cut_lets_two_servers_stop`.
