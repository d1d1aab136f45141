# No proof from a ledger that was partly read

**Problem.** A tab-separated file without quoting had one memo that began with a quote, and a later one that ended with
one. The reader joined them into one cell, which swallowed a row that contradicted the order. The answer was "proved".

Going through every place where the reader passes over something found more of the kind.

| what was passed over | now |
| --- | --- |
| rows between two stray quotes, with any separator | refused |
| up to 50 events above the header, taken for titles | refused |
| a blank cell too many: an unquoted `1,000` moved the stamps one column along | refused, unless the last column is required |
| a doubtful window whose host no event names | refused; hosts match in any letter case |
| a misspelt `--timescale-field`, which related all events | refused |
| standard input, if `--doubtful -` had used it up | refused |

Failed reads were errors already. A window of a host that really stamped nothing is refused too. It looks just like
`h2` against `h2.east`, and a warning beside exit code 0 is seen by no script.

## Quotes

| option | why not, or why |
| --- | --- |
| No quoting in files with tabs or bars | Spreadsheets and Python quote those, and `awk` writes commas without quoting. The separator tells nothing. |
| No line breaks in cells | It refuses valid CSV. |
| An option that names the dialect | The default would still be wrong for someone. |
| Refuse only where both readings make sense | Chosen. |

A record of several lines is refused if two of them have stamps in the stamps' columns. One such line is normal: it is
the first if the memo follows the stamps, and the last if it precedes them. A quote that never closes, or has text after
its close, has only one reading. So in an ignored column it is now text, where it used to stop the command.

The measure was 2,000 random ledgers of each kind, with eight rows, four separators, columns in any order, and memos of up
to five pieces, of which a quarter to a third were quotes:

| written by | reader | read rightly | refused | wrong answer |
| --- | --- | --- | --- | --- |
| Python's `csv`, with separators and line breaks in memos | before | 2,000 | 0 | 0 |
| | after | 2,000 | 0 | 0 |
| joining the cells | before | 193 | 1,588 | 219 |
| | after | 1,245 | 755 | 0 |

## True causes

Any bad record used to get "is it cut short?". That is now said only of a JSON line with no closing brace, and of a short
last row with no line break. Much that got the message was no fault at all: psql's count of rows, Python's `NaN`, and half
a surrogate pair in a clipped string. These are looked for only after a record has failed, so good records pay nothing.
psql's count is not compared with the rows read, since filtering its output with `grep` is ordinary.

Not solved: a CSV file cut off within its last cell looks whole. Demanding a last line break would refuse many good files.

## Cost

Timings of one program varied by more than the effect on a busy machine, so these are instructions for each event, by
cachegrind, on 100,000 events with `--by seq` and one thread. Each row adds to the one above.

| | CSV | CSV, all quoted | JSON Lines | three scopes |
| --- | --- | --- | --- | --- |
| before | 3,395 | 5,643 | 4,761 | 9,008 |
| with the checks | 3,570 | 5,655 | 4,814 | 9,106 |
| `trimmed` inline | 3,499 | 5,443 | 4,792 | 9,065 |
| plain rows skip the checks of shape and of missing edges | 3,420 | 5,364 | 4,763 | 9,036 |
| no call for a scope that has no fields | 3,350 | 5,294 | 4,693 | 9,032 |

With `--stamp-field` and `--by file`, plain CSV went from 2,368 to 2,473, and JSON Lines from 4,114 to 4,178.
