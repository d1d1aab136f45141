# A reboot hides a jump that no agent saw

What [an earlier fix](lost-list-hides-a-jump.md) left of K28. A reviewer of our argument for leaving it, a model, found the evidence.

A host's agent is dead. Its clocks jump 3 s ahead, a program stamps an event, and it reboots. Its next list gave that stamp's time as clear, and `order --doubtful` proved a false order.

**Cause.** A stamp is placed in a list by its value alone. But the jump has aged its span, as 3 s without a sync would, and that sync came before the reboot.

**Rule: a span that is wide enough to have aged from before the host's reboot is unlisted.** The agent finds another boot in its file, and notes its first span and the rate of widening (`Reboot`), unless the old reads can't reach that far.
`doubtful` puts those on every record, so that no lost line gives a proof. The `order` of 0.5.0 skips the new fields.

**Not chosen.** Judging the start of every list so, which would cost hosts that have never rebooted. And a window over all that the old reads could reach, which would void 18 minutes at each reboot.

**Cost.** At the default rates, sound events prove nothing for 0.4 s after a reboot's first sync, and 2.9 s more for each millisecond of their half-width.
A commit stamp with no span counts as the widest, so for those it is 12 minutes. A host that is cut off within that time stays unlisted until its next sync.

**What stays.** A host with no file: its `--data-dir` can't be written, or its last agent was of 0.5.0.

Tests: the case of this name, `Lists.ASpanThatIsWideEnough*` and `Reach.EveryReadFromBeforeAReboot*`.
