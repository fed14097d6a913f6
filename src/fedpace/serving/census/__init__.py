"""A bounded sample of the fleet, which shows whether the devices that report represent it.

`panel` selects the devices, `sketch` summarizes their updates, `clusters` groups the devices with
similar updates, and `absence` finds groups that have stopped reporting. `coverage` tests whether
a subset represents the fleet, `machine` connects them, and `sampling` describes the speeds.
`check_in_rate` covers the first minutes of an outage. Every result has the same bits on any CPU.

Every duration is a multiple of a measured one or of a timeout setting, so the census works on any
time scale. See journal/census.md.
"""
