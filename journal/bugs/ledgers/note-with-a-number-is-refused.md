# A quoted note with a number on a line of its own was refused

Found by the tester of clients, a model. The stamp is a CSV file's first column, and a rightly quoted cell holds indented JSON, with lines like `100,`. `order` refused the file.

**Cause.** Such a line [may begin a row](stray-quotes-beside-line-break-hide-event.md) that two stray quotes have swallowed, in a file without quoting.

**Rule: beside a real date, a line that lacks cells begins a row only if its stamps are real dates too.** Only a fake clock gives small stamps, and a file of those is read as before. A line with all its cells still counts whatever its numbers.

**Considered, and not built.** Counting the line only if enough separators follow it would help only short lists.

**Cost.** Stray quotes can hide a row whose stamp is no date, if its note also has a line break. A note is still refused if one of its lines has real stamps in their columns, or numbers there and as many cells as a row.

**Tests.** `note_with_a_number_is_refused` and `Formats.BesideRealDatesOnlyADateBeginsARowInANote`.
