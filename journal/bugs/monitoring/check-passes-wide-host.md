# `status --check` passed beside a wide host

A tester of clients' records, a model, found it. From 3 to 18 s after an agent died, the check passed while that host read 5.2 to 10.5 ms.

**Cause.** A server judged a host by its last card, unaged, until it was silent.

**Fix.** A card's width grows at the drift bound. That alone would accuse a healthy host of 4 ms between two cards. So an agent sends
its next when half of its room is used up, and at most four a second.

**A wrong first try.** It aged the spans in the request. Beside a server that wants the time handed back, those are from before its outage, and
hosts of 0.5 ms were listed as `wide`. The card now states the width itself.

**Cost.** By default, a host that is wider than 2.2 ms sends more cards: at 4 ms, one in 1.4 s. One within 0.1 ms of the limit may be listed as `wide`.
An agent of 0.3.0 is given 5 s of grace.

**Tests.** `tests/cases/monitoring/check_passes_wide_host.py`, `tests/agent/cards_test.cc` and `Table.AHostIsTakenToWidenFromItsLastCard`.
