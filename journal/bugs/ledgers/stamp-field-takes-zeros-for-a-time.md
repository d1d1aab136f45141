# The zeros of a failed read were taken for a time

Found by the tester of ledgers and PostgreSQL, a model. With `--stamp-field`, a record whose cluster span was zeros was
proved to be 57 years before an event that it followed. So was any record with zeros in all scopes and no timescale.

**Cause.** Zeros counted as missing on one path only: beside a narrower span, and with no stamp.

**Fix.** Zeros beside a narrower span are dropped before anything looks at the record. A span or stamp of zero that
remains is refused if any event has a real date. Refusing all zeros would also refuse the ledgers of a fake clock that
starts at 0.

**Cost.** None.

**Test.** `failed_read_is_proved_first.py`, from a second tester, beside
`tests/cases/ledgers/stamp_field_takes_zeros_for_a_time.py`, and `Command.TheZerosOfAFailedReadAreNoTime`.
