# A birth hid a step of 100 s

Found by a model that read the round's last changes, in 2 of its 164 runs. A site that ran through a cut goes on into a new era by leased pins, which carry the new era's number. If it loses power or is paused before the cluster has taken those for its birth, it is born afresh. Its time then steps inside one era. Only resumes raised the time from which a scope is unbroken. So `convert` and `order` would have claimed a duration across the step, and sound hosts took it for a jump of their own clocks.

**Rule.** The birth of an old name is a break, unless it goes on by leases. A term that has closed the old time builds on none of its own frames from before.

**Why it was missed.** A bare majority that reboots elects nobody without `recover`. So in earlier runs the era began long after the heal, and faults that were aimed at the heal missed the carry.

**Test.** `birth-after-a-carry-steps-the-time`.
