# Short reads cost patient ones the other site

**Open.** Found by a tester of the clients, a model. 0.5.0 has it too.

A handle's own site is out of reach, and another is 2 ms away. Ten threads mix timeouts of 0 to 50 ms with ones of 1 s. Of the patient reads, 4 to 5% time out. No answer is wrong.

**Cause.** Not traced. By reading, a read that ends before any reply can come counts as a silent round, so `Finder::home_is_better` leaves the sound site.
Not counting such rounds was not tried: a handle that has only short timeouts must still leave a dead site.

**Test.** The open case `short_reads_cost_patient_ones_the_other_site`, which depends on timing.
