"""Scenarios, tasks, the virtual-clock engine and the process fleet."""
