"""Guarantee 41: `fedpace audit` lists each change once, with its actor."""

from collections import defaultdict

from tests.faults.checks.evidence import Evidence, Verdict

# By command. An abort that the publisher has overtaken only pins.
_ACTIONS = {
    "config set": ("settings",),
    "jobs configure": ("settings",),
    "jobs exclude": ("settings",),
    "jobs include": ("settings",),
    "label import": ("labels",),
    "pin": ("pin",),
    "unpin": ("unpin",),
    "rollout promote": ("promote",),
    "rollout abort": ("abort", "pin"),
    "rollback": ("rollback",),
    "revoke": ("credentials",),
    "receipt": ("lookup",),
}
_ADMINISTRATIVE_TYPES = ("settings", "label", "rollback", "credentials", "channel")


def check_audit(evidence: Evidence) -> Verdict:
    """41. A confirmed change has one entry, any other command at most one, and none is invented.

    Each node that answers a lookup logs it, so a lookup that was retried can have several.
    """
    verdict, entries = Verdict(), defaultdict(list)
    for entry in evidence.run.audit_entries:
        if entry.action != "history":  # The harness's own export and audit.
            entries[entry.actor].append(entry)
    last_contents: dict[str, object] = {}
    for record in evidence.history.records:
        # A client repeats a record whose response was lost, and that changes nothing.
        content = record.rows or record.minimum_generations
        is_repeated = content and content == last_contents.get(record.type)
        last_contents[record.type] = content
        if record.type in _ADMINISTRATIVE_TYPES and not (record.cause or is_repeated):
            verdict.require(
                record.attribution
                and record.attribution in entries.get(record.attribution.actor, []),
                "a change in the ledger is not listed",
                record,
            )
    for command in evidence.run.events:
        if command.actor:
            listed = entries.pop(command.actor, [])
            if command.kind == "revoke":  # It looks the device up, to warn of a misspelling.
                listed = [entry for entry in listed if entry.action != "lookup"]
            max_count = evidence.run.node_count if command.kind == "receipt" else 1
            verdict.require(
                (command.is_confirmed and command.is_change) <= len(listed) <= max_count
                and all(entry.action in _ACTIONS[command.kind] for entry in listed),
                "a command is not listed once with its action",
                command,
                listed,
            )
    for listed in entries.values():
        verdict.require(False, "an entry has no command", listed[:3])
    return verdict
