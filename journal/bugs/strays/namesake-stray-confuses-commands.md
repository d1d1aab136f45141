# A stray with a member's name made changes fail at random

Found by a tester of [the fix for strays](change-reaches-only-a-stray.md), a model. They exited 3 though all members ran. 0.3.0 has it too.

**Cause.** A look keeps one answer for each name. It took the address from the first of the two machines, and the status from the last.

**Fix.** It keeps the answer whose history would win, with its address.

**Cost.** A stray could still hide the member, until [both answers were kept](namesake-hides-the-member.md).

**Test.** The case `namesake_stray_confuses_commands`.
