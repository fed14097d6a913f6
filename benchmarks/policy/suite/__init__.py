"""Cheap learning tasks under randomly drawn conditions. `catalog.list_cases` is the entry point."""
