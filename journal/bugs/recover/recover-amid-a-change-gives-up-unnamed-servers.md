# A `recover` amid a change of members gave up servers that it had not named

Found on real processes by a tester of clients' records, a model. In both forms the majority was lost while `member remove b1` was in flight.

| what showed | cause |
| --- | --- |
| b1, an unmasked site's only server, was only cut off, and steered its site on. `recover` asked about two other servers, but gave up b1's vote too. Once the site had a new server it had two steerers, and about 600 reads were out of order, by 1.1 ms and rising. | The command takes the silent from the roster, which omits a seat that is leaving. The forced election took every absent seat for vouched. |
| `recover` said that 2 of 3 servers answer, warned of no removal, and removed the third. | The command counts a majority of the roster, and the election counted one of the old members too. |

**Rule: a forced election goes by the roster, since that is what the operator saw.** Short of a joint majority, it first ends the change. A server that was leaving becomes a former voter, as after any removal.
It removes the absent only if the rest are no majority of the roster. Otherwise exactly half of the old members are absent, so those can elect nobody either.

**The same mistake elsewhere.** Amid `member add`, half of the old members and the joiner are a majority of the roster, and the other half was removed without warning.

**Considered.** The command could list the leaving seat, and count both majorities. It would need the seats in a new field, commands of 0.7.0 would stay wrong, and the operator would have to stop a server that is already off the roster.

**Cost.** If the leaver is really down, and its scope can't hand over without it, that scope waits for `recover --site`, as it does after a finished removal.

**Tests.** `recover_gives_up_a_server_nobody_vouched_for`, `recover_removes_a_server_beside_a_majority`, `UnfinishedRemoval.*` and `UnfinishedAddition.*`.
