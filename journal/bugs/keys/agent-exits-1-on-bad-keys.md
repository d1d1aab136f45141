# The agent exited 1 on a bad key file

Found by a tester of packaging, a model. Its help promises 2 for bad configuration, as the server gives. The keys were
first loaded with the page and the socket, whose failures give 1. They are now loaded with the configuration.

`Daemon.BadInputGetsAClearError` and the case `agent_exits_1_on_bad_keys` show it.
