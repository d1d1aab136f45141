# A deposed steerer made a command carry its change out twice

Found by a tester of the core, a model. `member remove` was saved, but its answer was lost, and another operator added the server again.
The former steerer then woke, and called the request stale. The command took that as proof that nothing was done, and removed the server once more.

**Rule.** A steerer that is behind a request's epoch or version answers only once a majority has confirmed it.

**Cost.** One round trip before such a refusal.

**Test.** `deposed_steerer_makes_a_change_happen_twice`.
