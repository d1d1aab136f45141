# A rotation cut off a cloned host

A tester of the operator's tools, a model, found it. Of two hosts with one identity, one had missed a step, and `key rotate` went on.

**Cause.** The list holds only one twin's card.

**Fix.** A `duplicate` counts as lagging. **Cost.** The twins must be given names of their own before a rotation.

**Tests.** `tests/cases/keys/rotation_cuts_off_cloned_host.py`.
