# Pulses that are locked to a wide receiver missed UTC

Found by the tester of the fixes to PostgreSQL and UTC, a model. Open, with no fix tried.

**Cause.** A watched start of chronyd ends the slip, whatever the error of the source that numbers the pulses.

**Test.** The open case of this name.
