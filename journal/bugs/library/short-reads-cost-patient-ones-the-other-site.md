# Short reads cost patient ones the other site

Found by a tester of the clients, a model. 0.5.0 has it too.

A handle's own site is out of reach, and another is 2 ms away. Ten threads mix timeouts of 0 to 50 ms with ones of 1 s. Of the patient reads, 4 to 5% time out. No answer is wrong.

**Cause.** A read that ended before any reply could come counted as a silent round, so `Finder::home_is_better` left the sound site.

**Rule: a request that is given up before its reply is due counts for nothing.** It is due by the site's usual round trip and that trip's spread. A handle that has only short timeouts still leaves a dead site, if they are long enough to have read from it.

In four runs before, 3, 8, 0 and 7 of about 1,700 patient reads failed. In five runs after, none of 9,229 did.

**Tests.** `short_reads_cost_patient_ones_the_other_site`, and `Remote.ReadsThatEndBeforeAnyReplyIsDueKeepTheOtherSite`.
