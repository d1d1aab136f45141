# A mark beside a title dropped its column

Found by the tester of the manual and `order`, a model. With the header `# seq,...`, as numpy writes it, or a no-break
space beside a name, a contradicted ledger was "proved" by the order of its lines.

**Cause.** The title matched no field, and unknown columns are ignored.

**Fix.** One class, `Title`, matches titles and keys, and passes over a leading `#` and unseen spaces. We did
not strip every character that is no letter: `_id` is a common column that is not `id`.

**Cost.** None.

**Test.** `tests/cases/ledgers/marked_header_drops_a_column.py`, and `Misreading.AMarkBesideATitleHidesNoColumn`.
