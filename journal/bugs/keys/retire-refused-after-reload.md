# `key rotate retire` was refused just after a reload

Seen by two testers of the operator's tools, both models, in 5 of about 15 rotations. It named hosts that had the new key in use.

**Cause.** A server lists a host under the key of its last card. The step `use` changes nothing in the card itself, so the next came up to 4 s later, and
the command waits 3 s.

**Fix.** A reload makes the card due.

**Cost.** One card more to each server in use. Agents of 0.3.0 still need the repeat.

**Test.** `Cards.AreSentAtOnceAfterAReload`.
