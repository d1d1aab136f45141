# A slow look put a removed server back among the latest members

A tester of the commands, a model, saw it in the code. With `member list` paused during a `member remove`, both notes listed the removed server again, so it would
have passed for the cluster if it strayed. No release had `admin.toml.latest`.

**Cause.** The last command to end wrote its view, however old that was.

**Fix.** Under the lock, a note that has changed since the look began, and holds a later change, keeps its members.

**Rejected.** Always keeping the later change. After a restore the members themselves lack it, and the note must follow them.

**Cost.** None.

**Test.** The case `slow_look_undoes_note`.
