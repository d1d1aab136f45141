# Two cases that skip four hours ran out of time

Found by CI, which ended `slew_keeps_pulses_numbered` after 430 s. On a quiet machine it had taken 385 s of its 400.

**Cause.** The skip is 58,000 exchanges between a server and its chronyd, at the machine's own pace: 7 ms each under load. It had 280 s for them. And `timeout` could not end the case, whose sandbox ignores SIGTERM.

**Fix.** The skip goes on while it makes progress. The two cases get 1,200 s and start first. What they play and judge is unchanged. The product was not at fault.

**Cost.** A hang in those two takes longer to show.
