# A row filter and VACUUM FULL stopped change capture

Found by a tester of clients and connectors, a model. With the library preloaded, the slot's reader failed at every try.

**Cause.** Calling the filter read the marks, through catalogs that still named their old file.

**Fix.** The marks are not read under a historic snapshot.

**Cost.** None known.

**Test.** The case `row_filter_and_vacuum_full_stop_change_capture`.
