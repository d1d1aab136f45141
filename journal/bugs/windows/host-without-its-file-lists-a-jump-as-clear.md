# A host without its file, or from an image, lists a jump as clear

K31, reproduced by a tester, a model. A host jumped 6 s ahead and stamped an event. It then rebooted without its data folder, or was resumed from an older image. Its next list called the stamp's time clear.

**Cause.** [The rule for reboots](reboot-hides-a-jump-that-no-agent-saw.md) applied only if the agent's file showed an earlier boot. A missing file counted as a host with no past.

**Fix.** Every list begins with a `Reboot`, and gets another after each jump back and each break of the counter. It holds 16, and then merges the closest.

**A wrong start.** The tester's rule left such spans unlisted, as after a known reboot. Every new host would then fail an audit for its first events, which was a bug of its own.
But the width that makes a span suspect also dates its last sync. So `order` now moves the span's lower edge back to that sync, and the span stays listed.

**Cost.** A first boot now pays too. For 0.4 s, and 2.9 s more for each millisecond of half-width, nothing is proved to come shortly before an event of that host. A ledger with such an event has as coarse a resolution.
A commit stamp with no span pays for 12 minutes in `--pair`, and not at all in the serial order.

Tests: the case of this name, `resumed_image_lists_a_jump_as_clear`, `Reboots.*` and `Gaps.EachStartAndJumpBack*`.
