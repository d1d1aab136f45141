# Wrong answers that no node can rule out

[Guarantees](../docs/guarantees.md#assumptions) admits these. For each, here are two runs in which the nodes that would have to act see the same
clocks and the same packets. Whatever they do in the first, they do in the second. Refusing in both would end the service in an ordinary run.

| exposure | an ordinary run | a run that looks the same |
| --- | --- | --- |
| A host's clocks all jump, and it reads wrongly until it syncs. | Nothing happens between two reads. | The machine is frozen between them. No clock of its own has moved, and it has heard nothing. |
| A jump under the round trip gets no window. | The route out gets longer by x, and the route back shorter. | The counter loses x. |
| A host that can only get wider spans keeps a small error. | The servers die, and the host is sound. | The host also jumps, by less than the far servers' width. |
| A host that only one server contradicts keeps its error. | That server lies, and its peer is away. | The host has jumped. Widening to both would be right in each, but would let one liar make sound hosts refuse. |
| All of a site's servers are frozen, and no wall clock is set afterwards. | The site is cut off for a while. | The same, and it loses a second. Once it meets one other site, that one may as well have jumped ahead. |
| A frozen peer's wall clock is set over 250 ms after another's. | One server's wall clock is corrected, and its peers' are right. | All were frozen, and the peers' turn has yet to come. Any finite wait has such a run. |
| Two sites are frozen together. | Every wall clock is corrected at once. | Every server was frozen for as long. One that is cut off ran on. |
| Two servers of a site go wrong alike. | The third jumps by x. | The two jump by −x. Likewise for the one server of an unmasked site, against any one host. |
| Most of the hosts that hand the time back are wrong alike. | The outage lasted 10 s, and a few hosts jumped ahead by 1 s. | It lasted 11 s, and the rest were frozen for 1 s. The servers' wall clocks may be off by either. |
| A floor is too high, but no round trip beats it. | Packets take 10 ms each way. | They take 5 and 15, and the far counter reads 5 ms more. |
| A reboot forgets a disproved floor. | The floor is right, and the machine is new. | The quick round trip came before the reboot. A host has no disk, and a server's may be an old copy. |
| An era begins below old stamps, after a restore. | The disks are the last ones written. | They are copies, and the eras since then led the date by more, or went by a clock that is now silent or set back. No finite lead covers every such run. |
| A false `found` or `--no-host-survived`. | No host survived. | One did, and is cut off. |
| Copies of the servers ran elsewhere, [and no host of theirs is heard](bugs/eras/originals-go-on-unheard-by-hosts.md). | The processes were only stopped. | Copies steered meanwhile. The notes and the counters are the same. |

Three more cost width or an outage, or only doubt:

- **A false window.** A sound host is cut off, its wall clock is stepped by a second, and an era begins on the true word that it can't read. Or it was
  frozen for that second as the era began, and read the old era afterwards. It reports a window in both runs. That only says that stamps prove nothing.
- [One wide host of three](bugs/handbacks/one-stale-host-widens-cluster.md), and [a step of the only server](bugs/steps/safe-stepping-ends-era-of-one-server.md).

## Played

`tests/cases/assumptions` plays the commonest of these, and of [the losses](what-no-server-can-tell.md), as expected failures. Three guesses at a scene were wrong,
because the product did better than the manual says, in the simulator at one seed:

- Two of a site's servers, all three, or a lone one lost 50 ms or 2 s on every clock, and no read was out of order. It took a loss of a few milliseconds at most, or a gain.
- Four of five hosts lost 400 ms or 2 s while the servers rebooted. The servers took no wrong time. At 50 ms they did.
- All servers were off for two minutes beside six hosts, and spans were back at 0.64 ms within a second.

Not played: strays among hosts that never heard of a change, a server's restored memory, opposite slews around one packet, a step under ClockBound's reader, and a stolen host key.
