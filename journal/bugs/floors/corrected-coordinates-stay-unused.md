# Corrected coordinates stayed unused

Found by a tester of operations, a model.

A slip in a longitude gave too high a floor, which the servers disproved. After `settings set --place` had corrected it, they
still used none, and hosts stayed at 6.2 ms. A disproof ended only when the list of declared floors changed.

It now ends when the floor between its two sites changes, whatever gives that. A change elsewhere no longer ends it.

Tests: `corrected_coordinates_stay_unused`, and `ServerFloors.ADisproofEndsWhenCoordinatesChangeTheFloor`.
