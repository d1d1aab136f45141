# A restart during a dispute refused UTC

Found by a tester of the fixes to UTC and monitoring, a model. While two references disagreed, restarting another server
made reads of UTC fail. In 0.3.0 they went on.

**Cause.** An older offset may limit a dispute's edges only if the present list of references agreed on it, and only the
process knew that. So the new one kept the outer edges, and being the newest those spread.

**Fix.** A reply to a poll now carries a digest of the list that has agreed, and a server with the same list takes that over
with the offset. One that starts in a dispute, with no offset, gives the others a second to tell it.

**Cost.** Eight bytes in a reply. If nobody has an offset, a dispute's outer edges come a second later. Servers of 0.3.0 send
no digest, so a new server that starts among only those, in a dispute, still keeps the outer edges.

**Tests.** The case `restart_during_dispute_refuses_utc`, and `Keeping.AServerThatStartsInADispute*`.
