# An agent that dies between two writes hides a freeze

Found by the tester of limits and stress, a model.

An agent covered the step that ended a freeze, wrote the wider span, and aborted before its notes said that the old one was untested. The next agent listed the freeze as clear.
A death just after it found a jump would likewise have lost the jump's size, and ended the window too early.

Notes that hold an untested span or an open window are now written before the slots as well. That costs one more write while either lasts.

We first killed the agent at that instruction with `ptrace`, which often did not get there within a minute. The case copies the page instead.

Tests: `aborted_agent_lists_a_freeze_as_clear`, `killed_agent_lists_a_freeze_as_clear`.
