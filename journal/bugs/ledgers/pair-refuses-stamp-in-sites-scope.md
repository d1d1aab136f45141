# `--pair` refused a stamp in a site's scope beside the site's span

Found by the tester of ledgers and PostgreSQL, a model. It said that two fields were spans in one scope, though no
record had the first.

**Cause.** A record with no main span got one from its stamp, whatever else it had.

**Fix.** A span is made from a stamp only if the record has none in the stamp's timescale.

**Cost.** None.

**Test.** `tests/cases/ledgers/pair_refuses_stamp_in_sites_scope.py`.
