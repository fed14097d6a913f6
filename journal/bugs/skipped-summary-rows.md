# `revoke --file` silently skipped a device, and `enroll` misjudged headers

**Found by:** independent tester (a model), review of the fix for identifier files.

**How it showed.** In a file `site,device_id`, the row `Building A total,2` after two rows was dropped without a message, and device `2` kept its token. `alpha,meter` below `device_id,type` was refused as a second header. Below the preamble `Device,E450`, the header `site,asset tag` and the sites were read as identifiers.

**Cause.** The earlier fix took any label with the word total as a summary if its number equalled the count of rows. Any cell that was a known column name made a header, and nothing else did.

**Fix.** Only a last row labelled `Total`, `Sum` or `Grand total` is skipped, and a warning names its line and value. Any other such row is refused. `meter`, `device` and `serial` count as values unless the header itself could be a preamble. Below a label with a number, a row without any digit is refused as a possible header.

**Cost.** A two-column file such as `device_id,address1` with a row that has no digit needs `--column`. A preamble without a digit, above a header with no known column name, still passes for the header.

**Test.** `tests/deployment/test_enrollment.py`.
