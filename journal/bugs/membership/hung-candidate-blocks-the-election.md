# A candidate whose disk hung blocked every election

Found by the tester of the servers' core, a model. Three servers booted on hung disks. Two were rebooted and could then save, but no frame came, and `recover` timed out.

**Cause.** A vote waited for a save without end, and its candidate refused all pre-votes meanwhile. It counted only the incarnations that had answered its own pre-vote, so it could not win.

**Rule.** A vote waits for disks only while a new pre-vote could do no better. That ends when a server answers that has restarted, has come late, or has promised a rival.

**Cost.** Where saves take over a second, a server that boots during the vote makes the election begin again.

**Tests.** `hung_candidate_blocks_the_election`; `HungDisk.OfACandidateStopsNoElectionOnceTheOthersCanSave`.
