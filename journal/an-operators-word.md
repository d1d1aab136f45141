# An operator's word, and the watch that tests it

## The problem

Random faults gave no disorder, but three ordinary accidents of operators did, and each was at a start.

| accident | result |
| --- | --- |
| The files from `init` are put back, as the runbook said, while the one surviving host's agent is down | time went back 1,004 s |
| A true `--no-host-survived`, while one server is cut off and still has the time | two eras, 999 s apart |
| `recover` on a cut-off server, while a host reaches both sides | two steerers, and a saved change undone |

The first had been guarded by waits of 0.25, 3 and 10 s for hosts that might object. No such wait can be long
enough, since a page stays readable for 17 minutes with no agent. A new cluster and a restored one hold the same
bytes, so only a person can tell them apart. That is `spanclock found`, and the waits are gone.

## What the servers can hear

Every request carries the host's span and its *basis*, the horizon of the newest frame behind it. The basis is only
ever copied, so no fault of the host's clocks can falsify it. A readable span disproves "no host survived". A basis
that keeps rising, past the server's own last frame, disproves "the others are down".

| where to pool it | outcome |
| --- | --- |
| in the anchors' reports | Not built. There are none without a steerer, and other servers hear hosts too. |
| in `status`, with the command deciding | Not built. The word would stay in force after the evidence arrived. |
| **in acknowledgements and ballots** | Built. The election and the steerer both see it, and it costs one byte while frames come. |

## Wrong guesses

- **That any readable span is evidence.** The swarm replays packets. Requests from before a power cut then
  refused a true word, and 14 of 600 seeds failed. A request now counts only if it echoes a recent reply. A host echoes
  nothing to a stray, so a higher count of changes does as well.
- **That hosts keep asking a server that has gone wide.** The bridging host had put it aside, and didn't ask for over
  4 s, so `recover` heard nothing. Listening proves something only if the hosts' visits have a bound. Each reply now
  says whether its server is in an outage, and hosts keep asking one that is.
- **That the listening and the election could run one after the other.** A `recover` one second after a loss took up
  to 4.6 s, against the swarm's limit of 3, in 14 of 3,000 seeds. The ordered campaign now runs meanwhile, asks its voters
  again, and yields to no rival.
- **That a steerer in office means that nothing is needed.** One that had lost its majority a second earlier answered
  "done". It must now be confirmed after the offer, and resigns if it is in doubt.
- **That a record with no date is a new one.** The simulator's put-back record had none, skipped the listening, and
  one seed in 6,000 began an era 5 s ahead of seven running hosts.

## What is left

A record under 3 s old still skips the listening, or every local cluster and test would start that much later. The
word is needed all the same.

`recover` can't hear across a complete cut, nor a host whose agent is stopped. The command says what it is being told.

A restore that VMClock doesn't announce leaves a server its old note. The steerer could notice that an incarnation's
position has gone back, but the harm is a majority formed while that steerer is absent, so we didn't build it. For an
announced one, the daemon makes a new `Server` from the disk, exactly as after a reboot. That needed no new state in the
protocol.
