# The simulator's judge misread three lawful runs

A model traced seeds 88 and 165 of the swarm, after lagging scopes had begun to step forward. Each mend is a change of a test.

| it reported | why that was wrong | now |
| --- | --- | --- |
| A server's span was 38.6 s too low. | The check of delayed time counted a leased span again 140 ms later, when it had lapsed. With a refusal limit of 4 ms a resume comes sooner than that. No read was out of order. | It counts the span only if that is still live then. |
| Reads were refused with no fault in force. | It gave a steered scope 3 s in a new era. One that lags by over a lease must let its leases lapse before it steps. | Such a scope gets the 15 s of any resume. The judge tells the lag from the servers' spans. |
| A span leapt by 0.8 ms. | The host fell back on its base span as a second lease lapsed, and had not narrowed since the first. | Where the judge sees the page, each lease may lapse once. |
