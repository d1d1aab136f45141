# A replayed request of 0.3.0 drops a dead host

Left by [an earlier fix](old-command-fails-once-a-host-has-moved.md), whose author, a model, pointed it out. It takes someone who recorded that command's packets, and a restart of the server since.

**Cause.** The request holds a random nonce, the server's id and the hosts' ids, and nothing that the server chose.

**Open, since two runs look alike.** In one the operator runs 0.3.0's `hosts --forget` now, and in the other someone sends the same bytes from before the restart. A server obeys both or neither.

| option | outcome |
| --- | --- |
| obey neither, and answer | Built earlier. [The old command claims success](old-command-forgets-no-host.md). |
| obey neither, and don't answer | Built earlier. [The old `status --check` fails](old-command-fails-once-a-host-has-moved.md) on a healthy cluster. |
| answer only the census's own requests, known by their nonces | Not built. The old `hosts --forget` would fail in every upgrade. |
| keep the nonces on disk | Not built. It misses all that was sent while the server ran 0.3.0. |

It ends with a rotation of keys, and for good in the release that no longer runs beside 0.3.0.

**Closed in 0.5.0,** which obeys no request without a ticket: see [one release beside this one](../../one-release-beside-this-one.md).

**Test.** `Table.ForgetsOnlyOnARecentTicketOfItsOwn`.
