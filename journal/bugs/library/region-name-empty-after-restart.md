# After an agent's restart, its region had an empty name

Found by a tester of the library, a model. `scope_name` succeeded with an empty name until a server had answered.

The new agent inherited the region's id from the page, but not its name. It now keeps both. A host may also learn a new
region's id first, and `scope_name` then gives `NOT_SYNCED`.

`PageTest.ARegionWhoseNameIsYetToComeHasNone` and the case `region_name_empty_after_restart` show it.
