# A permit spares too little for a pin's hold

Found by a reviewer of step 1, a model, who gave the rule's random play a wider time that runs at its fastest or slowest. In many of its seeds, no time passed through
all pins. By computation they can miss by 100 ns with holds of 2 s, and 25 ns with the default; the play showed 89, with 10 ns of slack. The page's margin of 10 µs hid that from reads.

**Cause.** A base pin must stay within the offset of the wider time for all of its hold. The permit spared what two counters can part by, which is 2ρ times the hold. But the wider time may also slew,
and that multiplies the two rates. It can gain 2ρ(1+β)/(1-ρ) times the hold on the pin's upper edge. A resume from the wider time then contradicted the end of an old hold.

**Fix.** `Permit::spare` is the difference of the two rates that the check itself uses.

**Cost.** 25 ns of a pin that its permit binds.

**Tests.** `Seeds/Rule.*`, with the planted bug `permit-spares-for-counters-only`.
