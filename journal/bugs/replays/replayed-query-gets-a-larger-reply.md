# A replayed query got a larger reply at a forged address

The manual admitted it, and the model that listed 0.5.0's known bugs found it there (K54). In a cluster of three, replays got up to 10 times their size.

**Rule: a server answers a command only at an address that has shown its pass.** The pass is a MAC of the address and the half minute, under a secret of the process. A request without it gets just the pass, in 44 bytes.
It is still carried out, so the rules on replayed changes, and their tests, are as before.

The pass lies in a word of the header that 0.5.0 leaves 0 and ignores. So both mixes of releases work with no switch, and nobody without the key can make a new request look old.

| not taken | why |
| --- | --- |
| Pad requests, as hosts do | A status may take 128 KiB. |
| Remember nonces | Each other server, and each restart, would answer once more. |
| Refuse commands of 0.5.0 | They must work through an upgrade. |

**Cost.** One more round trip to each server for a command, and again every minute or less. At first it also [stopped commands behind some relays](relay-with-a-port-per-datagram-stops-commands.md).

**Left.** Queries that were recorded from older commands work until the keys are rotated.

**Tests.** The case `replayed_query_gets_a_larger_reply`, and `Passes.*`.
