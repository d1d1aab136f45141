"""A bank whose accounts are spread over two PostgreSQL servers that know nothing of each other."""

from contextlib import ExitStack

from servers import Connection, value

ACCOUNTS = 10  # on each server
OPENING_BALANCE = 1000


def create(server: Connection, scope: str) -> None:
    server.execute("CREATE EXTENSION spanclock")
    server.execute("CALL spanclock.use_scope(%s)", [scope])
    server.execute("CREATE TABLE entries (transfer bigint, account int, amount bigint)")
    server.execute("CALL spanclock.make_ledger('entries')")
    server.execute("INSERT INTO entries SELECT NULL, generate_series(1, %s::int), %s",
                   [ACCOUNTS, OPENING_BALANCE])


def enter(server: Connection, transfer: int, account: int, amount: int) -> None:
    server.execute("INSERT INTO entries VALUES (%s, %s, %s)", [transfer, account, amount])


def transfer(number: int, payer: tuple[Connection, int], payee: tuple[Connection, int],
             amount: int) -> None:
    """Moves money between two accounts, each given as its server and its number there."""
    (first, debited), (second, credited) = payer, payee
    if first is second:
        with first.transaction():  # stamped as it commits
            enter(first, number, debited, -amount)
            enter(first, number, credited, amount)
        return

    # Both halves must have one stamp, or a snapshot could fall between them.
    name = f"transfer-{number}"
    with ExitStack() as on_failure:
        for server, account, change in (first, debited, -amount), (second, credited, amount):
            server.execute("BEGIN")
            on_failure.callback(server.rollback)
            enter(server, number, account, change)
        stamp = max(value(server, "CALL spanclock.propose()") for server in (first, second))
        for server in first, second:
            server.execute("CALL spanclock.commit_at(%s)", [stamp])
        first.execute(f"PREPARE TRANSACTION '{name}'")
        on_failure.callback(first.execute, f"ROLLBACK PREPARED '{name}'")
        second.execute(f"PREPARE TRANSACTION '{name}'")
        on_failure.pop_all()
    for server in first, second:
        server.execute(f"COMMIT PREPARED '{name}'")


def total_at(server: Connection, at_ns: int) -> int:
    """The money on one server at a time. Asking again gives the same answer."""
    server.execute("CALL spanclock.read_at(%s)", [at_ns])
    return int(value(server, """SELECT sum(amount) FROM entries JOIN spanclock.commits USING (txn)
                                WHERE stamp_ns <= %s""", at_ns))


def total_now(server: Connection) -> int:
    """The money on one server as a plain query sees it."""
    return int(value(server, "SELECT sum(amount) FROM entries"))
