# The simulator's disks from `init` had the wrong version

Found by the swarm, at seed 64020978, where nobody steered at the end. The fault was the simulator's.

With `first_counter`, its founders start at a high roster version, but the disks that stood for their files from `init` had version 1. One
history then had two versions of one roster, which no real `init` gives. Both now have the same.

Test: `seed-64020978`.
