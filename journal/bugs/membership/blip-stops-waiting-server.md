# A pause of a third server let a waiting one stop

Found by a tester of the chart, a model. With one server down, another waited to stop. The third paused for 13 s, the hook gave up, and nobody
steered afterwards.

**Cause.** A server that was not ready counted as of no use, though its seat was one of the last two.

**Fix.** While a member is silent, a server with a seat is needed unless the others' seats are a majority.

**Cost.** In such a cluster a pod stays `Terminating` until the silent server is back or removed.

**Tests.** The case `blip_stops_waiting_server`, and `Stopping.AServerThatIsNotReady*`.
