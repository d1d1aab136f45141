# DDL on many tables took gigabytes

Found by a tester of the clients and connectors, a model. `make_ledger` on 1,000 partitions took 3 GB, and creating 1,000 plain tables in one transaction 4.8 GB. 0.3.0 took 80 MB.

**Cause.** For each change, the search for temporary objects copied every row of `pg_depend` that refers to the table's schema or parent, and freed none.

**Fix.** Each search has its own memory. It looks for no parts of a schema, and for a partitioned table's only among what refers to its columns. Those two now peak at 91 and 82 MB.
Freeing alone left the time quadratic: `make_ledger` took 3.1 s, and now takes 1.2 s.

**Rejected.** Remembering a parent's verdict would need care, since an owner's code or another transaction may change it between two partitions.

**Test.** The case `many_partitions_exhaust_memory`.
