"""The default policies of earlier releases. `fedpace-2` shares parts with `fedpace-3`."""
