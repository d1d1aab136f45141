# `admin.toml.seen` never follows a move of all servers

Found by a tester of the last fixes to floors and commands, a model. Once all servers had changed address between two commands, the file kept the old addresses. Commands then
exited 3 while the seed was down, though a majority ran. 0.3.0 is right.

**Cause.** [The fix for strays](bug-one-blind-look-hands-commands-to-stray.md) counts a member as former if its name is known and its address is not. That is also true of one that has moved.

**Open; no fix has been tried.** The rule stays, since the bug that it fixed lost changes. The file could keep the present members' names.

**Test.** The case `seen_file_never_follows_a_move_of_all`, which is expected to fail.
