# UTC was refused after all servers thawed

A tester, a model, saw it and didn't trace it (K89). After four of five freezes of 1 to 5 s, a host refused UTC for up to a second.

**Cause.** A thawed server's span covers the step of its wall clock. Its vote was as wide, and displaced the sound offset that everyone held.

**Open.** We gave a reference whose span can't be read the state `no_time`, and no vote. The same five freezes then gave no refusal. But `equal_samples_keep_paused_reference_wide` and three other cases failed,
since they wait for its state while all spans cover a step. So that was undone. Withholding only the vote has not been tried.
