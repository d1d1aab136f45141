# A restart blamed sound oscillators

Found by the tester who followed the manual as a user, a model. After a restart of all servers, up to one in each site was `strained`, and got no pin.

**Cause.** Any gap between a row's pin and its own limit counted as strain, even in a row that an outage had left many times wider than the gap.

**Rule.** A gap counts only if it is more than the pin's excess over its reserve. A counter that holds its pin open has a gap of about the pin's whole width, and is still blamed.

**Cost.** While spans are wide, a bad counter is blamed later.

**Tests.** The case of this name.
