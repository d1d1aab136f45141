# Overlapping reads bury a late reply

Found by a tester of the clients, a model. [An earlier fix](short-timeouts-add-up-to-a-silence.md) left it.

In that fix's scene, sixteen threads shared a handle with timeouts of 3 ms, and the sound servers were 140 ms away. In one run all 27 reads that succeeded were 3 s wrong.

**Cause.** Reads that overlap have a socket each. A late reply came to one that lay idle, and no read took that before the third try had ended.

**Rule: a read that inherits tries hears all idle sockets,** before it starts and before each silence. It dates the silence from before it looked.

**Our first form left a hole,** which a new tester, a model, found in 9 handles of 20. A patient read took the reply, and told the handle only when it ended. Such a read now shares any news at once.

**Cost.** Two system calls for each idle socket, in such reads only.

Test: the case of this name. The tester's random form ends right too.
