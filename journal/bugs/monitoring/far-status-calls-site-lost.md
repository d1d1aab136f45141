# A far `status` called a healthy site lost

A tester, a model, noted it. At a round trip of 900 ms, `status --check` exited 4.

**Cause.** The census of hosts gave a server up after 750 ms of silence.

**Fix.** It adds the round trip that the look before it measured.

**Cost.** None.

**Test.** The case `far_status_calls_site_lost`.
