# The tree

**Problem.** `src/` had 27 folders side by side. Nothing showed which of them were the protocol, and only habit kept I/O
out of those. `sync` held both ends of the host protocol, and `server` held recovery among its daily work. `src/` had
also grown to 43,284 lines, from 40,786 at release 0.2.0, and was to end smaller than that.

## Layers

[The map](../docs/internals/contributing.md) has the result. No code changed for it: the includes had no cycle before,
and the protocol had no I/O.

| option | verdict |
| --- | --- |
| One include path for each layer, so that `#include "quorum/quorum.h"` stays | No diff in includes, but a reader can't see a file's layers, and CMake passes paths on to everything above. Not taken. |
| Full paths, and a script that reads them | Taken. `.ci/layers` needs no build, and also finds cycles and I/O, which link order doesn't. |
| `programs/server` and `programs/agent` | Two folders would share each name. With `server_daemon` and `agent_daemon`, a part's name still finds its library, its tests and its planted bugs. |

The plan was drawn from the names of files. Their includes overruled it in five places:

| planned | is | because |
| --- | --- | --- |
| `cluster` in `common` | in `protocol` | A server's status carries the state of its UTC reference. |
| `watch` and `word` in `recovery` | still in `quorum` | They are fields of the quorum's messages and register, while eras need the quorum. That would be a cycle. |
| the servers' messages about time in `server` | in `steering` | Eras read the reports, and lie below the server. |
| `chart` within `monitor` | beside it | The lab's report draws charts, and needs no HTTP server. |
| `feeds` within the agent | in `library` | It reads the page as any application does, and `health` uses it too. |

A script made the moves, so that it could be run again on a tree that was still changing. It chose each file's part from
what the file includes, and moved each planted bug to the part in which its edit matches. `tests/sync` stays whole,
since it tests the client against the responder.

## Fewer lines: 545, of the 2,500 wanted

The guess was that the tools, which are half of `src/`, held dead code and copies. They didn't.

| search | found |
| --- | --- |
| Linking the programs and libraries at `-O0` with `--gc-sections` | 15 unused functions. The lab calls 13, one is the standard library's, and one only a test calls. |
| Runs of five lines that stand twice | 85 pairs, none the same to the letter. Nearly all are lists of constants or fields. |
| `clang-include-cleaner` | 80 includes. Most are there for a template's definition or for the files that include them, so six went. |
| Code for release 0.1.0's disk, note and page | About 250 lines, by eye. The manual promises that upgrade, so they stay. |

What did repeat was too short for such searches: the two to four lines after each call that can fail.

| change | lines, about |
| --- | --- |
| `TRY`, which returns a `Result`'s error; `parse_number`; one pair of copies in `Twin`; one check of a list of names | 140 |
| Commands end by throwing `Stop`, and their options are declared by one helper; `mapped`; no pimpl in `Monitor` | 400 |

`TRY` is a statement expression, which GCC and Clang both have. `and_then` needs no extension, but nests a lambda for each
value that is used later, and was no shorter than the checks. Exceptions stay in `cli`, where CLI11 already throws, because
the library must let none out. The help and exit codes of all 30 commands were compared before and after, and are the
same. `spanclock order` on 3 million events and one thread took 0.77 to 1.01 s for JSON Lines, against 0.71 to 1.07
before, on a busy machine.

Dropping braces, joining small files or moving the lab's helpers out of `src/` would lower the count and help no reader.
A much smaller tree means fewer features: XDP, the log of UTC and the list of hosts are each about 1,000 lines.
