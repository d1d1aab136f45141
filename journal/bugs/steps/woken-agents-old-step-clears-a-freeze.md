# A woken agent's old step clears a freeze

Found by the tester of the servers' core, a model.

A paused agent woke just as all servers thawed, and reported a step of 5 s earlier as fresh. That bore out the servers' steps.

A step that [the agent did not see](stopped-servers-miss-a-freeze.md) has no date, and is no longer reported. That costs one witness.

Test: `woken_agents_old_step_clears_a_freeze`.
