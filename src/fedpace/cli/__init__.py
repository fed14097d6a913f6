"""Commands. They parse arguments and format results, and hold no other logic."""
