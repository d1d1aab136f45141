# Without packet stamps, an agent widened itself

Found by a model that studied public reports. With `SO_TIMESTAMPING` refused, a host on loopback climbed to 4.2 ms in 25 s, and nothing said why.

**Cause.** An agent naps after it asks, so that one wake-up takes all replies, and their stamps take the nap out of the round trip. Without stamps the nap counted as round trip, which set the next nap.

**Rule: an agent naps only if the last packet was dated by its stamp.** Asking whether `setsockopt` failed would not do: gVisor accepts the option and stamps nothing, and a stamp may be one that the clocks can't place.
After 32 packets in a row without a usable stamp, an agent or a server says so in its log, once.

**Elsewhere.** A server without stamps counts its queue as round trip, but no wait of its own follows from that. Its members' lanes never rest, and the others rest by the work that they caused.
A remote read uses no stamps, and takes replies as they come.

**Cost.** The same host now has 0.10 ms. Without stamps it wakes for each reply.

Tests: `agent_without_stamps_widens_itself`, where 0.6.0 never gets under 1.06 ms, and `SoftwareNode.StampsAreReliedOnOnlyWhileTheLastOneWorked`.
