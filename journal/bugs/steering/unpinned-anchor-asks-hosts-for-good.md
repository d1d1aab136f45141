# An anchor that is never pinned asks its hosts for good

Found by CI, where `long_frames_void_the_poll` failed now and then on a busy machine. The host sent 30 to 48 requests in a poll, and not 3. Release 0.5.0 does that too.

**Cause.** A new oscillator asks its hosts for a few seconds if it is wider than its site's pins. Those seconds didn't begin until an anchor had been pinned, or three hosts had voted. With long frames, one strained anchor had no row, and there was one host.

We first suspected the stall between long frames. Forty simulated runs showed nothing, and prints in a server did.

**Rule: the seconds begin once it has a span and the steerer has reached it.** An anchor that hears the steerer but none of its hosts now stops asking them after 5 s.

**Cost.** Hosts that first reach such an anchor after those 5 s are not asked. Not measured.

Test: `UnpinnedAnchor.*`. With sixteen copies of the case on one or two cores, it also fails with 9 to 28 requests. We took those for the early rounds that a jittery path calls for, and didn't trace them.
