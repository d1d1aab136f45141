# A missing id beside a found one was taken for a list

Found by a tester of the fixes to `order`, a model. A sound ledger was refused because an event followed the missing "o0 paid" and the present "o1 paid", of which "o1" is an id too.

**Cause.** [The search for lists](odd-id-hides-lists.md) gathered its signs by event, so one reference's found piece condemned another.

**Fix.** It gathers them by reference. The position takes 16 bits from the id's hash, which keeps 101.

**Left.** References that are a multiple of 65,536 apart in one event still share their signs.

**Test.** The case `missing_id_beside_found_one_is_a_list`.
