# `recover` never ended with a long `takeover_ms`

Found by a reviewer of membership, a model. At 31 s it was unfinished after 190 s.

**Cause.** A forced campaign waited two takeovers for the silent, and each new ticket, after a minute, started it
again.

**Fix.** A ticket lasts while its command asks, and the campaign waits 3 s at most for members that the order names.

**Cost.** None.

**Tests.** The case `recover_with_long_takeover`, and `Order.IsCarriedOutWhateverTheTakeoverTime`.
