"""Wire types and reason codes of the device and administration APIs."""
