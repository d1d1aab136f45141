# Going back to the originals dropped a change in silence

Found by a tester of the quorum, a model. Copies of all servers ran and changed a setting. The originals then started
with their notes, elected a steerer, and were rejected by every host.

**Cause.** A note outranked the hosts' word of a later roster.

**Fix.** Until a process has had a steerer, that word voids the seats too. The servers wait, `status` says why, and
`recover` goes on.

**Cost.** A holder of a host key can now stall a restart of all servers, as it could a reboot.

**Tests.** The case `originals_drop_change_and_hosts`, and `Originals.WaitIfHostsKnowOfAChangeThatTheirCopiesMade`.
