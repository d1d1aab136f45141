# A survivor that missed a change never learned of it

Found by a tester of the quorum, a model. s1 was down while s4 was added and a setting changed. Two others were then
lost. Although s1 and s4 exchanged packets, `recover` on s1 evicted s4 and undid both changes.

**Cause.** A seated server never fetched a register from a server that its own roster lacked.

**Fix.** A server with no steerer asks whoever shows it a history that prevails (`Election::ask_if_behind`).

**Cost.** None.

**Tests.** The case `recover_with_half_loses_change`, and `Survivor.LearnsOfAChangeFromAServerThatItsRosterLacks`.
