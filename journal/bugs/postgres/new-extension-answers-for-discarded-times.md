# An extension that was created again answered for discarded times

Found by a tester of clients and connectors, a model. One time gave [10, 20], and later [].

**Cause.** The gaps were dropped with the extension.

**Fix.** Dropping it leaves a setting on the database, which the next `CREATE EXTENSION` turns into a gap. Refusing the past in every new database
would also stop a read of several servers at a time before one of them joined.

**Cost.** The setting stays if the extension never returns. It [has since become a schema](dropped-extension-and-dumps.md).

**Test.** The case `new_extension_answers_for_discarded_times`.
