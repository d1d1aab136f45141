# A quoted note with a number on a line of its own is refused

Found by the tester of clients, a model. Open, and in 0.5.0 too. The stamp is a CSV file's first column, and a rightly quoted cell holds indented JSON, with lines like `100,`. `order` refuses the file.

**Cause.** Such a line [may begin a row](stray-quotes-beside-line-break-hide-event.md) that two stray quotes have swallowed, in a file without quoting.

**Considered, and not built.** Counting the line only if enough separators follow it would help only short lists. With longer ones both readings are whole files, and the wrong choice would hide an event.

**Test.** The open case `note_with_a_number_is_refused`.
