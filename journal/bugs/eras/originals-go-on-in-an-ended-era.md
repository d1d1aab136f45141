# Originals went on in an era that their copies had ended

Found by a tester of the time core, a model. The copies began an era by `--no-host-survived`. The originals then started on notes with readable spans of the old one, and steered it on. A rebooted host read 18 minutes below earlier stamps.

**Fix.** A server whose time is still that of its note drops it when a host names a later era, and takes that era from no peer until a new frame comes. So the hosts' vote says which era goes on, as after a reboot.
One host of a stray can't choose it, and can do nothing to a server that has had a frame since it started.

**Cost.** Beside such a host, a restart of all servers needs three hosts, as their reboot does.

**Left.** Two originals of one site that no such host reaches before their first frame, which [now waits 3 s](moved-back-originals-go-on-in-an-ended-era.md), still go on, as do those that run 0.3.0. That is [the open bug](originals-go-on-unheard-by-hosts.md) of originals that nobody corrects. Making them wait on another
server's word would let one host of a stray stop them until their spans ran out.

**Tests.** The case `originals_go_on_in_an_ended_era`, and `LoneSource.PeersDoNotGiveBackANotedTimeWhoseEraAHostHasSeenEnd`.
