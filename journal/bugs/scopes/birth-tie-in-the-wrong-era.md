# A birth's tie is in the wrong era

Found by the reviewer of the design, a model.

At feature level 4, a new region waited 17 minutes for an era after its first steerer was down for 0.5 s.

A scope that is born after another's era was freed starts in a later era than the cluster's. The reports made from its birth's tie still named the cluster's, and were all dropped. They now name the scope's. That costs nothing.

Test: `birth-tie-in-the-wrong-era`.
