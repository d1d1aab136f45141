# A server with a failing disk stopped, though it was the only link

**Found by** a tester of these fixes, a model. Two followers were cut apart, and the steerer's disk failed. `member wait-to-stop`
let it stop at once, and nobody steered afterwards. No release had this.

**Cause.** Only a ready server counted as a link, or as one of the last two. An election needs only its seat.

**Fix.** Both rules ask for a seat, as [that for a silent member](blip-stops-waiting-server.md) does.

**Cost.** Such a server waits until the link is mended, or there is a third.

**Tests.** The case `sick_server_stops_though_only_link`, and `Stopping.AServerThatIsNotReadyIsStillNeeded*`.
