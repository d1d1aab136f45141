"""The promises on epochs, members and recoveries, as checks on a record."""

from checks import Check, Findings, during, stalled
from record import REMOTE, SECOND, Record


def successor_is_prompt(record: Record) -> Findings:
    """Within 3 s of a steerer's crash, another commits a frame."""
    for crash in record.of("crash"):
        if stalled(record, crash):
            continue
        due = crash["start"] + 3 * SECOND
        frames = [event for event in record.events_of("frame_committed") if event["raw_ns"] < due]
        fallen = max(event["epoch"] for event in frames if event["raw_ns"] < crash["start"])
        yield None if frames[-1]["epoch"] > fallen else f"no frame by {record.when(due)}"


def one_steerer(record: Record) -> Findings:
    """A frame that is proposed after a later epoch's election is never committed."""
    proposed: dict[tuple[int, int], bool] = {}
    newest = 0
    # A founder is elected before it hears of the later roster. That epoch must never take effect.
    void = {event["epoch"] for event in record.events_of("elected")
            for window in record.of("contradicted")
            if window["start"] < event["raw_ns"] < window["end"]}
    for event in record.events:
        frame = event["epoch"], event["sequence"]
        if event["kind"] == "elected" and event["epoch"] not in void:
            newest = max(newest, event["epoch"])
        elif event["kind"] == "frame_proposed":
            proposed.setdefault(frame, event["epoch"] == newest)
        elif event["kind"] == "frame_committed":
            yield None if proposed.get(frame) else f"at {record.when(event['raw_ns'])}: {event}"


def epochs_are_new(record: Record) -> Findings:
    winners: dict[int, str] = {}
    for event in record.events_of("elected"):
        yield f"a second election: {event}" if event["epoch"] in winners else None
        yield f"too large for JSON: {event}" if event["epoch"] >= 2 ** 53 else None
        winners[event["epoch"]] = event["server"]
    statuses = record.statuses()
    for status in statuses:
        highest = max((each["epoch"] for each in statuses if each["end"] < status["start"]),
                      default=0)
        kept = winners.get(status["epoch"]) == status["steerer"] and status["epoch"] >= highest
        yield None if kept else f"at {record.when(status['start'])}, after {highest}: {status}"


def rosters_are_new(record: Record) -> Findings:
    """A version names one roster, and an acknowledged change leaves its old version for good."""
    statuses = record.statuses()
    rosters: dict[int, set[str]] = {}
    for status in statuses:
        rosters.setdefault(status["roster_version"], set(status["members"]))
        yield None if rosters[status["roster_version"]] == set(status["members"]) else (
            f"a version is reused at {record.when(status['start'])}: {status}")
    for change in [each for each in record.of("change") if each["acknowledged"]]:
        before = [each["roster_version"] for each in statuses if each["end"] < change["start"]
                  and (change["node"] in each["members"]) != (change["verb"] == "add")]
        for status in [each for each in statuses if each["start"] > change["end"]]:
            yield None if status["roster_version"] > max(before, default=0) else (
                f"a version is back at {record.when(status['start'])}: {status}")


def versions_rise(record: Record) -> Findings:
    """As `status` shows them."""
    statuses = record.statuses()
    for status in statuses:
        highest = max((each["roster_version"] for each in statuses
                       if each["end"] < status["start"]), default=0)
        yield None if status["roster_version"] >= highest else (
            f"at {record.when(status['start'])}, after {highest}: {status}")


def changes_last(record: Record) -> Findings:
    """Of opposite changes that overlap either may come last, but the outcome must then stay."""
    changes, statuses = record.of("change"), record.statuses()
    for change in [each for each in changes if each["acknowledged"]]:
        others = [each for each in changes if each is not change
                  and each["node"] == change["node"] and each["end"] > change["start"]]
        opposite = [each for each in others if each["verb"] != change["verb"]]
        rivals = [each for each in opposite
                  if each["acknowledged"] and each["start"] < change["end"]]
        undoing = [each for each in others if each not in rivals] if rivals else opposite
        # A recovery removes members, and may lose what only they had saved.
        undoing += [each for each in record.of("recover") if each["start"] > change["start"]]
        since = max(each["end"] for each in [change, *rivals])
        until = min((each["start"] for each in undoing), default=2 ** 63)
        seen = [(status["start"], change["node"] in status["members"]) for status in statuses
                if since < status["start"] and status["end"] < until]
        for instant, member in seen:
            kept = member == (seen[0][1] if rivals else change["verb"] == "add")
            yield None if kept else f"{change} is undone at {record.when(instant)}"


def catches_up_first(record: Record) -> Findings:
    for window in record.of("stale"):
        for event in record.events_of("elected") + record.events_of("frame_committed"):
            if window["start"] < event["raw_ns"] < window["end"]:
                yield f"stale servers made a majority at {record.when(event['raw_ns'])}: {event}"
        for status in record.of("status"):
            if window["start"] < status["start"] and status["end"] < window["end"]:
                for name in window["nodes"]:
                    state, width = status["members"].get(name, ("unreachable", None))
                    kept = state in ("catching_up", "unreachable") and width is None
                    yield None if kept else f"{name} at {record.when(status['start'])}: {status}"
    for window in record.of("mute"):
        answered = [row for rows in record.rows.values()
                    for row in during(rows, window["start"], window["end"])
                    if row.kind == REMOTE and row.error == 0]
        yield f"a stale server answered: {answered[0]}" if answered else None


def strays_wait(record: Record) -> Findings:
    """Servers on disks from before a change that the hosts know of commit no frame."""
    for window in record.of("contradicted"):
        frames = [event for event in record.events_of("frame_committed")
                  if window["start"] < event["raw_ns"] < window["end"]]
        yield f"at {record.when(frames[0]['raw_ns'])}: {frames[0]}" if frames else None


def last_recovery_wins(record: Record) -> Findings:
    """Servers that return with another history join this one, and say what that undoes."""
    for window in record.of("meeting"):
        for status in record.statuses():
            if window["start"] < status["start"] and status["end"] < window["end"]:
                kept = set(window["winners"]) <= set(status["members"]) and not (
                    set(window["absent"]) & set(status["members"]))
                yield None if kept else f"at {record.when(status['start'])}: {status}"
        alarmed = {event["server"] for event in record.events_of("alarm")
                   if window["start"] < event["raw_ns"] < window["end"]
                   and "undone" in event["text"]}
        yield None if alarmed & set(window["losers"]) else (
            f"no alarm from {window['losers']} by {record.when(window['end'])}")


def false_word_is_refused(record: Record) -> Findings:
    """An operator's word is not taken while the servers can hear that it is false."""
    for word in record.of("false word"):
        yield None if word["code"] != 0 else f"at {record.when(word['start'])}: {word}"


def stays_up(record: Record) -> Findings:
    """No program ended by itself, and the cluster was healthy again after each episode."""
    yield from (None for _ in record.of("calm"))
    yield from (f"at {record.when(each['end'])}: {each['text']}" for each in record.of("failure"))


CHECKS: list[Check] = [
    successor_is_prompt, one_steerer, epochs_are_new, rosters_are_new, versions_rise, changes_last,
    catches_up_first, strays_wait, last_recovery_wins, false_word_is_refused, stays_up]
