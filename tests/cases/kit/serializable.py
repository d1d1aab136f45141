"""Judges a record of transactions on accounts, knowing nothing of stamps or scopes."""

import collections
import graphlib
from typing import Hashable, NamedTuple, Optional


class Transaction(NamedTuple):
    began: int  # on the machine's own clock
    ended: int
    kind: str  # as the shard named it
    changes: dict[str, int]  # empty for a read
    seen: dict[str, tuple[int, int]]  # each account's count of entries and its balance, afterwards


def anomaly(record: list[Transaction]) -> Optional[str]:
    """None if the record is strictly serializable. It must have every commit."""
    writers: dict[tuple[str, int], int] = {}
    for n, one in enumerate(record):
        for account in one.changes:
            if writers.setdefault((account, one.seen[account][0]), n) != n:
                return f"two commits made the same entry: {one}"

    def balance(account: str, entries: int) -> Optional[int]:
        if (account, entries) in writers:
            return record[writers[account, entries]].seen[account][1]
        return None if entries else 0

    before: dict[Hashable, set[Hashable]] = collections.defaultdict(set)
    for n, one in enumerate(record):
        for account, (entries, amount) in one.seen.items():
            found = entries - (account in one.changes)
            if balance(account, found) != amount - one.changes.get(account, 0):
                return f"no commit explains the balance of {account} in {one}"
            if found:
                before[n].add(writers[account, found])
            if (account, entries + 1) in writers:
                before[writers[account, entries + 1]].add(n)

    # A chain through all beginnings and ends orders each two that don't overlap.
    moments = sorted(
        moment for n, one in enumerate(record) for moment in ((one.began, 0, n), (one.ended, 1, n))
    )
    for at, (_, is_end, n) in enumerate(moments):
        before["moment", at].add(("moment", at - 1))
        if is_end:
            before["moment", at].add(n)
        else:
            before[n].add(("moment", at))
    try:
        graphlib.TopologicalSorter(before).prepare()
    except graphlib.CycleError as error:
        cycle = [record[n] for n in error.args[1][1:] if isinstance(n, int)]
        return f"each of {len(cycle)} must come before the next, in a circle: {cycle[:3]}"
    return None
