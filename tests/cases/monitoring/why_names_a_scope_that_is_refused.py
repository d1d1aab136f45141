"""Right: `--scope` takes each scope as `why` lists it.
Trigger: the row of the host's site. The control leaves that row out."""

import sys

from local import cli, cluster, verdict

with cluster() as (_, nodes):
    page = nodes["hosts"][0]["page"]
    table = cli("why", "--page", page).stdout.partition("\nSCOPE ")[2].partition("\n\n")[0]
    scopes = [row.split()[0] for row in table.splitlines()[1:]]
    if len(scopes) < 2:
        print("could not set the scene: `why` lists", scopes)
        sys.exit(2)
    tried = scopes[:-1] if "control" in sys.argv else scopes
    refused = [name for name in tried if cli("why", "--page", page, "--scope", name).returncode]
verdict(refused, f"`why` lists {scopes}, and `--scope` refuses {refused}")
