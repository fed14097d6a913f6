# Three kinds of ordinary input failed

**Found by:** independent testers (models), usage and leads.

**How it showed.** No client could verify a host with a final dot. `simulate --model` refused a re-saved safetensors file. `enroll` refused a two-column file with a two-line address.

**Cause.** aiohttp drops the dot before it checks the certificate, which kept it. The task demanded an order that safetensors cannot express. The check for stray quotes counted delimiters before the line break too.

**Fix.** New hosts and aliases lose the dot. Tensors are reordered by name. A last cell is refused only if a delimiter follows its line break.

**Cost.** `M1,"Rose Cottage⏎Woodmere, NY"` in a two-column file is still refused with its line number, since two stray quotes look the same.

**Test.** `tests/files/test_ordinary_input.py`.
