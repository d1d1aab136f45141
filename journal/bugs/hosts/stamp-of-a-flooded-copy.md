# The transmit stamp of a flooded copy gave wrong spans

Found by the tester of outside things, a model. A host's address was on a Linux bridge that flooded its requests, and one port had a queue. 93 to 97% of its reads lay wholly below an earlier read
elsewhere, by up to 3 ms, with no fault of any clock. Servers' polls and follow-ups rested on the same stamps.

**Cause.** A transmit stamp was taken as proof that the datagram had not left before it. A bridge sends clones to all ports but one, and only the original is stamped, when it leaves that port's queue.

**Rule: a departure is dated only by the sender's own reading before the send.** No transmit stamp is asked for. Follow-ups carried nothing else, so servers offer none, and agents ask for none, even of a server of 0.5.0.
[The options](../../no-transmit-stamps.md) say why no other stamp would do.

**Cost.** Time in the sender's kernel and queues now counts as width. By [earlier measurements](../../follow-ups.md) that is about 7 µs each way on a busy machine. We did not time it again here.

**Tests.** The case `stamp_of_a_flooded_copy_gives_wrong_span`, and `Serving.NoFollowUpIsOfferedOrSent`.
