# `admin.toml.seen` never follows a move of all servers

Found by a tester of the last fixes to floors and commands, a model. Once all servers had changed address between two commands, the file kept the old addresses. Commands then
exited 3 while the seed was down, though a majority ran. 0.3.0 is right.

**Cause.** [The fix for strays](../strays/one-blind-look-hands-commands-to-stray.md) counts a member as former if its name is known and its address is not. That is also true of one that has moved.

**Fix.** That rule is gone. Strays are now [known by the history that they lack](../strays/change-reaches-only-a-stray.md), and a move loses none.

**Cost.** Servers of 0.3.0 tell no history, so strays of that release displace the addresses, as they did then.

**Test.** The case `seen_file_never_follows_a_move_of_all`.
