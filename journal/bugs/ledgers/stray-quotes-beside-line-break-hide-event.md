# Stray quotes beside a line break hid an event

Found by the tester of clients, a model. In a CSV file without quoting, a note of two lines began with a quote, and the next row's note ended in one.
`order` lost that row, which contradicted the order, and exited 0. 0.5.0 refuses the file.

**Cause.** Since [an earlier fix](note-between-spans-is-refused.md), a joined line counted as a row only if it had all its cells. A row whose note has a line break has no such line.

**Rule: only a record's last line needs all its cells to count.** That is the one that may hold the record's own later stamps. Any other counts if it has stamps where a row has them, as in 0.5.0.

**Cost.** A rightly quoted record is still refused if a span stands between two notes that both have line breaks, in the first span's columns.

**Test.** `Formats.QuotesHideNoRowBesideANoteOfTwoLines`.
