"""The forms of ISO 8601 in which people type one instant."""

import argparse
import datetime
import re
from decimal import Decimal

DATE = r"(?P<date>\d{4}(?:[-/.]\d\d?[-/.]\d\d?|\d{4}|-?\d{3}|-?W\d\d-?\d))"
CLOCK = r"(?P<hour>\d\d|\d(?!\d))(?::?(?P<minute>[0-5]\d)(?::?(?P<second>[0-5]\d))?)?(?:[.,](?P<fraction>\d+))?"
ZONE = r"(?:Z|UTC|GMT|(?P<sign>[-+\u2212])(?P<zone_hour>[01]\d|2[0-3])(?::?(?P<zone_minute>[0-5]\d))?(?: UTC)?)"
SECONDS_BY_UNIT = {"hour": 3600, "minute": 60, "second": 1}


def parse_date(text: str) -> datetime.date:
    if calendar := re.fullmatch(r"(\d{4})([-/.])(\d+)\2(\d+)", text):
        return datetime.date(int(calendar[1]), int(calendar[3]), int(calendar[4]))
    if ordinal := re.fullmatch(r"(\d{4})-?(\d{3})", text):
        date = datetime.date(int(ordinal[1]), 1, 1) + datetime.timedelta(days=int(ordinal[2]) - 1)
        if date.year == int(ordinal[1]):
            return date
    return datetime.date.fromisoformat(text)


def parse_typed_time(text: str) -> int:
    """Return microseconds since 1970. A date alone stands for midnight UTC, and a time of day needs a zone."""
    refusal = argparse.ArgumentTypeError(
        f"{text!r} is neither a date such as 2027-01-31 nor a time with a zone such as 2027-01-31T09:00:00Z"
    )
    match = re.fullmatch(rf"{DATE}(?:(?:T|\s+){CLOCK}\s*{ZONE})?", text.strip().upper(), re.ASCII)
    if not match:
        raise refusal
    try:
        day_count = (parse_date(match["date"]) - datetime.date(1970, 1, 1)).days
    except (ValueError, OverflowError) as error:
        raise refusal from error
    units = [(int(match[name]), seconds) for name, seconds in SECONDS_BY_UNIT.items() if match[name]]
    fraction = Decimal(f"0.{match['fraction']}") * units[-1][1] if match["fraction"] else Decimal(0)
    since_midnight = sum(count * seconds for count, seconds in units) + fraction
    if since_midnight > 86400:
        raise refusal
    offset = 3600 * int(match["zone_hour"] or 0) + 60 * int(match["zone_minute"] or 0)
    return int((day_count * 86400 + since_midnight + (-offset if match["sign"] == "+" else offset)) * 10**6)
