# `recover` said that a lone survivor gave time

A known issue, from a tester that was a model. Run soon after two of three servers were lost, it printed "Recovered.".

**Cause.** It went by the steerer's span, which stays fresh for some seconds.

**Rule.** The roster must also have a site that gives time.

**Cost.** The command waits for an outcome as long as it does when it is run later.

**Test.** The case of this name.
