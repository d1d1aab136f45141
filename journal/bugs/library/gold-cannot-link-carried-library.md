# gold could not link the carried library

Seen by the tester of clients, a model. 0.5.0 fails alike.

**Cause.** With `--gc-sections`, gold discards a section that libstdc++'s SystemTap notes refer to, and then refuses those notes.

**Fix.** The carried copy has no such notes. Its exceptions never leave it, so only a debugger of the library could miss them.

**Cost.** Only those notes.

**Test.** The case `gold_cannot_link_carried_library`.
