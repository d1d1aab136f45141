# The manifest refused sound dumps and restores

Found by the tester of the extension's version 4, a model. All five came with [the manifest](../../copies-of-a-database.md), and no release has them.

| trigger | cause | fix |
| --- | --- | --- |
| `-t` names the tables that 0.5.0 needed | The manifest was a table of its own. | Its entries are dumped as rows of `spanclock.gaps`. |
| A ledger is renamed before the first use | An entry went by names. | It is bound to the table and its columns as it arrives. |
| LATIN1 is restored as UTF-8 | The checksum was of stored bytes. | It is of the text in UTF-8. |
| `--enable-row-security` | A checksum that was withheld counted as 0. | It covers the rows that the policies show. |
| `-T` leaves out a ledger that is locked | The dump failed unless it could count every ledger. | One that the dump hasn't locked is marked as not counted. A restore that has it after all refuses the past. |

Going by names also hid missing rows, as the tester of clients and connectors, a model, showed with `renamed_ledger_hides_missing_rows`: a ledger that had been moved passed for one that was left out.

**Rejected.** Trusting a restore whose manifest or checksum is missing would bring back the wrong snapshots. A checksum of all rows would tell a role about those that it may not see.
Running every ledger's policies would run owners' code that a dump of named tables never runs, so only the tables that the dump has locked are queried.

**Cost.** A dump still reads a ledger that it leaves out, since a second dump of the same snapshot may bring that one.

**Tests.** The cases `dump_of_named_tables_loses_its_past`, `rename_after_restore_loses_the_past`, `restore_in_another_encoding_loses_its_past`,
`dump_under_row_security_loses_its_past` and `dump_fails_beside_ledger_it_leaves_out`, and `copies_test.py`.
