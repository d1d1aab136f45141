# Floors along the arc

**Problem.** A floor from coordinates was light's time along the chord. Between continents that runs thousands of kilometres underground,
and at the antipodes it is 64% of the way round. Each millisecond of floor that is left out costs both sites half of one.

**Decision.** The larger of the chord and the arc on a sphere of 6,340 km. That sphere is 16.7 km under sea level at the poles, and 38 at the equator.
The deepest sea is 10.9 km, and the deepest borehole 12.3. Projecting a path that stays outside onto the sphere lengthens nothing, so no such path is shorter than the arc.

With New Jersey, Chicago, London and Tokyo, the widest read fell from 27.1 ms to 25.2 (simulated). Under about 2,000 km the chord is the larger, and nothing changes.

| option | why not |
| --- | --- |
| The great circle at the mean radius, 6,371 km | Along a meridian near the equator, it is 0.56% longer than the true surface (derived). |
| The geodesic on the ellipsoid | A tunnel or a cable on the sea floor beats it. A lowered ellipsoid gains 0.4% at most, and needs an iteration that is delicate at the antipodes. |
| The arc alone | Short floors would fall by up to 0.6%. A floor that falls pardons one that a round trip has disproved. |
| Taking each site's radius off the arc, as off the chord | A ball of radius r spans an angle of asin(r/d), which from about 800 km is more than r of arc. 1,000 km are allowed. |
| The speed of light in glass | Microwave and hollow fibre beat it one way, with no alarm. |

**Clusters that have coordinates.** Both floors are true, and two servers use the lower of theirs, so mixing them would be safe. The arc still waits for feature level 3, which 0.4.0 lacks.
So one roster gives one floor on every server, and a rollback lowers none. And the rise passes through `settings set`, which refuses
a floor that the measured round trips beat. That catches wrong coordinates which the chord had forgiven.
