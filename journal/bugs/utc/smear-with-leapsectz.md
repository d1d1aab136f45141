# An announced leap second that the sources smeared

A tester of the connectors, a model, found it. With smearing sources and Debian's stock `leapsectz`, reads missed UTC by 458 ms an hour before a leap second.

**Cause.** chronyd's announcement was taken as proof that its sources don't smear. It may come from tzdata.

**Fix.** A reference is doubted near every listed leap second, until its source's measurements have shown the whole step, within an hour of
each other. The doubt returns if later ones contradict them. chronyd's UDP port doesn't give a source's own leap bits.

**Cost.** Unless `leap_list = "none"`, reads of UTC fail for the 18 hours before a leap second, and not for a few seconds. They fail for
18 more if the step wasn't measured.

**Tests.** `tests/cases/utc/smear_with_leapsectz.py`, and `Measurements.ALeapSecondIsDoubtedUntilTheSourceIsSeenToStep`.
