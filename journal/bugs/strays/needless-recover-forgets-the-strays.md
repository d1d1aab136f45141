# A `recover` that did nothing dropped the note of the latest change

Found by the tester of suspected bugs in the core, a model. The operator reached one follower of a sound cluster and ran `recover`. A later change then exited 0 on a stray.

**Cause.** The command blanked `admin.toml.latest` whenever its first look had shown no steerer.

**Rule.** The note is never blanked. It is replaced only if the servers lacked its change both when the operator confirmed and afterwards, and were really recovered.

**Cost.** None.

**Test.** `needless_recover_forgets_the_strays`.
