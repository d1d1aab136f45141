# A sound server is blamed for a peer's clock

Found by a tester of the fixes to the time core, a model. Beside a server at 200 ppm, a sound one counted 3 to 6 clock
faults a minute. In 0.3.0 it counted none.

**Cause.** [One contradicted link](bug-seed-66006577.md) now gives an unpinned anchor a new oscillator, and the server
that is told counts that as its own fault.

**Open.** No time. The rule stays, since without it a site's scope could stay unpinned. To try: count refutations apart
from faults.

**Test.** `tests/cases/clocks/sound_server_blamed_for_peers_clock.py`, which is expected to fail.
