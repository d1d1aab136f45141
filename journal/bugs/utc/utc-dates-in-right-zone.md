# Dates were 27 s off in a `right/` time zone

A tester who worked from public reports and outside specifications, a model, found it. `now --utc` and `utc convert` printed dates that missed UTC by 27 s.

**Cause.** `gmtime` takes leap seconds off if the local zone counts them. The daemons' log lines had the same fault.

**Fix.** `date_and_time` uses the calendar alone. It costs nothing.

**Tests.** `tests/cases/utc/utc_dates_in_right_zone.py`, and `UtcLog.DatesAreTheSameInAZoneThatCountsLeapSeconds`.
