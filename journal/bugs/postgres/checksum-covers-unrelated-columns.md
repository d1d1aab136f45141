# A dump's checksum covered unrelated columns

Found by a tester of the fixes for version 4, a model. A sound restore refused its whole past.

**Cause.** The checksum of a ledger with a generated column covered the text of all columns. A round trip changes that of some `xml`, and a new attribute that of a composite type.

**Fix.** It covers the generated columns and those that they read. A restore computes nothing else, and swapped values still show.

**Cost.** None known. Not measured.

**Left.** The past is still refused if the generated column reads that very column, or a `BEFORE INSERT` trigger could change it: the open case `new_attribute_beside_trigger_loses_the_past`.

**Tests.** The cases `xml_beside_generated_column_loses_the_past` and `new_attribute_after_restore_loses_the_past`.
