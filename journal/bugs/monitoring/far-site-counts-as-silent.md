# Commands took a far site for silent

Found by a tester of the packages and the chart, a model. With one site 340 ms of round trip away, `status` called it lost, and `key rotate use` was always refused. 0.3.0 has it too.

**Cause.** A look waited by the round trip to the nearest server only.

**Fix.** It also waits for twice the longest round trip that the servers have measured between sites.

**Cost.** Where sites are over 125 ms apart, a look beside a silent server takes that much longer, and 2 s at most. A site that no answering server has measured gets no extra time.

**Test.** The case `far_site_counts_as_silent`.
