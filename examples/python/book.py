"""Books each committed settlement exactly once into PostgreSQL. gateway.py has the setup.

    apt install python3-psycopg
    lace token create books --rights read_content --kinds settlement --file tokens.toml > books.token
    PYTHONPATH=STUBS python3 examples/python/book.py GATEWAY books.token "dbname=books"

The effects of each response of WatchDecisions and its cursor are one transaction, so the program may be killed at any
time, and several instances may run at once. What it cannot decide goes to the table `reviews`.
"""

import json
import re
import sys
import time
from decimal import Decimal
from typing import Any, NamedTuple, TypeAlias

import grpc
import psycopg
from gateway import connect_gateway
from lacev1 import decisions_pb2 as decisions
from lacev1 import records_pb2 as records

KIND = "settlement"
RETRY_SECONDS = 0.5
# After an expired access token, the next attempt reads the token file again.
RETRIED_CODES = (grpc.StatusCode.UNAVAILABLE, grpc.StatusCode.UNAUTHENTICATED)
FINAL_STATES = (
    decisions.DECISION_STATE_COMMITTED,
    decisions.DECISION_STATE_CANCELLED,
    decisions.DECISION_STATE_SUPERSEDED,
)
IBAN_PATTERN = "[A-Z]{2}[0-9A-Z]{13,32}"
FIELD_PATTERNS = {
    "amount": r"[0-9]{1,18}(\.[0-9]{1,5})?",
    "currency": "[A-Z]{3}",
    "debtor_iban": IBAN_PATTERN,
    "creditor_iban": IBAN_PATTERN,
}
SCHEMA = """
SELECT pg_advisory_xact_lock(hashtext('book.py')); -- Concurrent CREATE TABLE IF NOT EXISTS can fail.
CREATE TABLE IF NOT EXISTS cursors (kind text PRIMARY KEY, cursor text NOT NULL);
CREATE TABLE IF NOT EXISTS decisions (id text PRIMARY KEY, record_id text NOT NULL UNIQUE, is_final boolean NOT NULL);
CREATE TABLE IF NOT EXISTS bookings (decision_id text PRIMARY KEY, amount numeric NOT NULL, currency text NOT NULL,
    debtor_iban text NOT NULL, creditor_iban text NOT NULL, is_reversed boolean NOT NULL);
CREATE TABLE IF NOT EXISTS balances (iban text, currency text, amount numeric NOT NULL, PRIMARY KEY (iban, currency));
CREATE TABLE IF NOT EXISTS reviews (block_id text, reason text, PRIMARY KEY (block_id, reason));
"""

Database: TypeAlias = psycopg.Connection[tuple[Any, ...]]


class Payment(NamedTuple):
    amount: Decimal
    currency: str
    debtor_iban: str
    creditor_iban: str


def parse_payment(terms: bytes) -> Payment | None:
    """Return None unless terms, which another member may have written, are a payment of docs/format.md."""
    try:
        fields = json.loads(terms)
        if not all(re.fullmatch(pattern, fields[name]) for name, pattern in FIELD_PATTERNS.items()):
            return None
    except (ValueError, KeyError, TypeError, RecursionError):
        return None
    return Payment(Decimal(fields["amount"]), fields["currency"], fields["debtor_iban"], fields["creditor_iban"])


def request_review(database: Database, block_id: str, reason: str) -> None:
    database.execute("INSERT INTO reviews VALUES (%s, %s) ON CONFLICT DO NOTHING", (block_id, reason))


def transfer_amount(database: Database, payment: Payment, sign: int) -> None:
    for iban, amount in ((payment.debtor_iban, -payment.amount), (payment.creditor_iban, payment.amount)):
        database.execute(
            "INSERT INTO balances VALUES (%s, %s, %s) "
            "ON CONFLICT (iban, currency) DO UPDATE SET amount = balances.amount + excluded.amount",
            (iban, payment.currency, sign * amount),
        )


def set_reversed(database: Database, decision_id: str, is_reversed: bool) -> bool:
    """Reverse a booking or undo that, unless it is in that state. Return whether the decision has a booking."""
    row = database.execute(
        "SELECT is_reversed, amount, currency, debtor_iban, creditor_iban FROM bookings WHERE decision_id = %s",
        (decision_id,),
    ).fetchone()
    if row and row[0] != is_reversed:
        database.execute("UPDATE bookings SET is_reversed = %s WHERE decision_id = %s", (is_reversed, decision_id))
        transfer_amount(database, Payment(*row[1:]), -1 if is_reversed else 1)
    return row is not None


def book_commit(database: Database, change: decisions.DecisionChange) -> None:
    decision_id = change.decision.id
    # A commit comes again with may_repeat, and in a watch from the beginning.
    if set_reversed(database, decision_id, False):
        return
    if change.terms_state != records.CONTENT_STATE_AVAILABLE:
        request_review(database, decision_id, "committed, but its terms are gone")
    elif payment := parse_payment(change.terms):
        database.execute("INSERT INTO bookings VALUES (%s, %s, %s, %s, %s, false)", (decision_id, *payment))
        transfer_amount(database, payment, 1)
    else:
        request_review(database, decision_id, "committed, but no payment")


def apply_change(database: Database, change: decisions.DecisionChange) -> None:
    decision = change.decision
    if change.kind in (decisions.CHANGE_KIND_ERASED, decisions.CHANGE_KIND_LOST):
        # Without may_repeat, the decision's last change has arrived. A booking outlives the erasure of its terms.
        query = "SELECT 1 FROM decisions WHERE record_id = %s AND is_final"
        if change.may_repeat and not database.execute(query, (decision.record_id,)).fetchone():
            request_review(database, decision.record_id, "erased or lost, and its commit may be unread")
        return
    if change.HasField("trade") and not change.trade.counterparty:
        return  # This member has only imported a trade of two others.
    database.execute(
        "INSERT INTO decisions VALUES (%s, %s, %s) "
        "ON CONFLICT (id) DO UPDATE SET record_id = excluded.record_id, is_final = excluded.is_final",
        (decision.id, decision.record_id, decision.state in FINAL_STATES),
    )
    if decision.state == change.previous_state:
        return
    if decision.state == decisions.DECISION_STATE_COMMITTED:
        book_commit(database, change)
    elif decision.state == decisions.DECISION_STATE_DISPUTED:
        set_reversed(database, decision.id, True)
        request_review(database, decision.id, "disputed")


def replace_cursor(database: Database, previous: str, current: str) -> bool:
    """Return False if another instance has moved the cursor. The row's lock excludes others until the commit."""
    query = "UPDATE cursors SET cursor = %s WHERE kind = %s AND cursor = %s"
    return bool(database.execute(query, (current, KIND, previous)).rowcount)


def follow_decisions(api: Any, database: Database) -> None:
    """Book the changes after the stored cursor, until another instance is first."""
    database.execute("SET idle_in_transaction_session_timeout = '5s'")  # A paused instance must not keep the lock.
    with database.transaction():
        database.execute(SCHEMA)
        database.execute("INSERT INTO cursors VALUES (%s, '') ON CONFLICT DO NOTHING", (KIND,))
    [(cursor,)] = database.execute("SELECT cursor FROM cursors WHERE kind = %s", (KIND,))
    request = decisions.WatchDecisionsRequest(
        filter=decisions.DecisionFilter(kind=KIND), cursor=cursor, include_terms=True
    )
    responses = api.WatchDecisions(request)
    try:
        for response in filter(lambda response: response.changes, responses):
            with database.transaction():
                if not replace_cursor(database, cursor, response.cursor):
                    return
                for change in response.changes:
                    apply_change(database, change)
            cursor = response.cursor
    except grpc.RpcError as error:
        if error.code() != grpc.StatusCode.FAILED_PRECONDITION:
            raise
        print(
            "starting from the beginning:", error.details(), file=sys.stderr
        )  # A restore has lost the cursor's blocks.
        replace_cursor(database, cursor, "")
    finally:
        responses.cancel()


def main() -> None:
    address, token_path, connection_string = sys.argv[1:]
    while True:
        try:
            with psycopg.connect(connection_string, autocommit=True) as database:
                follow_decisions(connect_gateway(address, token_path), database)
        except grpc.RpcError as error:
            if error.code() not in RETRIED_CODES:
                sys.exit(f"{error.code().name}: {error.details()}")
            print("retrying:", error.details(), file=sys.stderr)
        except (psycopg.OperationalError, psycopg.errors.IdleInTransactionSessionTimeout) as error:
            print("retrying:", error, file=sys.stderr)
        time.sleep(RETRY_SECONDS)


if __name__ == "__main__":
    main()
