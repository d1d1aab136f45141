# Seeds of the swarm that nobody has traced

The swarm found these at fb7660a, and a tester, who was a model, cut them down. Each is a file in `tests/cases/simulated`.

| seeds | what happens | state |
| --- | --- | --- |
| 64079351, 64086677 | a calm stretch is 2 to 8 times as wide as the network allows | open |
| 71010588 | a host's first reads in a narrower scope are refused | open |
| 71017338 | one of two servers covers a jump, with only two hosts that kept the time | open; it follows from [two sources or none](two-sources-or-none.md) |
| 64017589, 66003070, 71000782, 71001839, 71016598, 71021497 | calm widths, or reads that are refused or too wide | they pass now, but perhaps only because their packets shifted |
