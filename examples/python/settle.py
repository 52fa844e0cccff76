"""Settles one trade with a counterparty that runs the same program. gateway.py has the setup.

    PYTHONPATH=STUBS python3 examples/python/settle.py GATEWAY TOKEN_FILE COUNTERPARTY UETR

Nothing but blocks passes between the two. Every step is idempotent, so the program can be repeated.
"""

import json
import sys
import time

from gateway import connect_gateway
from lacev1 import inbox_pb2 as inbox

POLL_SECONDS = 0.2
OPEN_STATES = (inbox.TRADE_STATE_UNADDRESSABLE, inbox.TRADE_STATE_PROPOSED, inbox.TRADE_STATE_APPROVED)
# The canonical form of docs/format.md: the terms must equal the counterparty's byte for byte.
PAYMENT = {
    "amount": "1250.5",
    "currency": "EUR",
    "debtor_iban": "DE89370400440532013000",
    "creditor_iban": "GB29NWBK60161331926819",
    "value_date": "2027-01-31",
}


def main() -> None:
    api = connect_gateway(*sys.argv[1:3])
    terms = json.dumps(PAYMENT, separators=(",", ":")).encode()
    trade = inbox.Trade(kind="settlement", counterparty=sys.argv[3], reference=sys.argv[4], terms=terms)
    # Each call proposes, approves or commits, whichever is next. With many trades, watch instead of polling.
    while (status := api.SubmitTrade(inbox.SubmitTradeRequest(trade=trade))).state in OPEN_STATES:
        time.sleep(POLL_SECONDS)
    print(inbox.TradeState.Name(status.state), status.decision_id)
    sys.exit(status.state != inbox.TRADE_STATE_COMMITTED)


if __name__ == "__main__":
    main()
