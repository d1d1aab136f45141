# A host ignored a corrected floor

Found by a tester of operations, a model.

A host that had disproved a floor used none for ten minutes, even once the operator had lowered it, and stayed at 7.2 ms.

The doubt now ends when a directory gives a lower floor to the same site. Another site's lower floor doesn't end it, since the
host may not be where it says.

Tests: `host_ignores_corrected_floor`, and `Sites.AFloorThatWasDisprovedIsUsedOnceItIsCorrected`.
