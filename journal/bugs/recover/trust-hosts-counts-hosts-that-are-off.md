# `--trust-hosts` took the time of hosts that were off

Found by reading the change that keeps votes from one count to the next. All servers reboot, and two of three hosts are
frozen for 800 ms. The operator switches those off, and vouches for the third. The servers took the frozen time, in 2 runs
of 2. With one wrong host of two, their span covered both. No release has the defect.

**Cause.** A kept vote lasts until its span is too wide to read, but the watch that tests the word compares only hosts that
still ask. So the word covered votes that neither the operator nor the watch could see.

**Fix.** Under the word, a vote counts only once, as before that change.

**Not chosen.** Letting every vote lapse after a few seconds. Sound hosts that have turned to another server would then stop
dissenting, which is what keeping votes prevents.

**Cost.** Without the word, hosts that are off still vote. So switching off three wrong hosts of six no longer ends the tie
by itself, and the word is needed. This follows from the code, and was not run.

**Tests.** The case `trust_hosts_counts_hosts_that_are_off`, and `HandingBack.AnOperatorsWordCoversNoHostThatHasGone`.
