# `order` ignored an id's `unique`

Found in a trial of the product as an exchange would use it, by a model.

`--stamp-field` compared only the times of ids, though the library orders them by `(time_ns, unique)`. A right ledger was unproved as soon
as two ids shared a nanosecond, which happened 75 times in 2 million events. With `--allow-unproved` a wrong one passed too.

**Rule: the serial order is that of `spanclock_id_compare`.** An integer has no `unique`, so it ties with every id of its time. The real
order never uses `unique`.

**Cost.** A sorted record has 88 bytes, not 80. The field could have gone in the unused span of another scope, but every reader of a span would then have to know that.

Tests: `Ids.*` in `tests/ledger`.
