# `order --stamp-field` related the stamps of two sites

Found by the tester of the manual and `order`, a model. Ids from site handles on two sites, in records that named
`site_timescale` and no `timescale`, gave "The serial order of the stamps is proved" and exit 0.

**Cause.** Judging stamps clears the names of the edges, and the guard against a narrower timescale with no `timescale`
was tied to those names. Looking for the same mistake showed that `--pair` let such a record through too, if it had the
site's whole span.

**Fix.** A stamp beside a narrower timescale, with no `timescale`, is refused in every mode
(`EventBuilder::check_timescale_is_plain`).

**Cost.** A ledger of cluster stamps with site spans and no `timescale` now needs `--timescale-field ''`.

**Test.** `tests/cases/ledgers/stamp_field_relates_two_sites.py`, and
`Misreading.StampsBesideOnlyASitesTimescaleNeedTheirsNamed`.
