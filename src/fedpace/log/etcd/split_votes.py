"""Keeps two candidates from splitting their votes again.

With the third voter lost and 80 ms between the others, about one election in four ends with each
voting for itself. Both then draw a timeout from the same range, so it repeats as often, and three
repetitions stop the ledger for 3 s. So the one with the lower ID pauses, which delays only its next
campaign: etcd counts timeouts in ticks, and drops those that it misses. See journal/sites.md.
"""

import re

# With a heartbeat's interval it is below the election timeout, in case the third voter elects it.
PAUSE_SECONDS = 0.35
# If nothing ends the tie in the gap after that, it pauses again. Its timeout then ends after the
# other's longest one and the round trip of that one's campaign.
GAP_SECONDS, SECOND_PAUSE_SECONDS = 0.03, 0.3

_REJECTION_LINE = re.compile(
    r"\b(?P<own>[0-9a-f]+) \[logterm: \d+, index: \d+, vote: (?P=own)\] "
    r"rejected MsgVote from (?P<other>[0-9a-f]+) "
)


def has_lost_tie(log_line: str) -> bool:
    """Return whether the member has voted for itself, and refuses a candidate with a higher ID."""
    match = _REJECTION_LINE.search(log_line)
    return match is not None and int(match["own"], 16) < int(match["other"], 16)


def has_ended_tie(log_line: str) -> bool:
    """Return whether the member has left the role of a candidate, or answers the next campaign."""
    return " became " in log_line or " cast Msg" in log_line
