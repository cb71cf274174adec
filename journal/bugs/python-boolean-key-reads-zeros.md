# The Python client read a boolean key as `True`, and got zeros

**Found by.** An independent tester of clients, at a7b1cbc49.

**How it showed.** A view was grouped by a `BOOLEAN` field. `client.view("spend", [key, True])` gave a final result of zeros with the grade `none`, for a key that was raised. `None` likewise read the key `None`.

**Cause.** The client made any value into text with `str`, and a node takes any text for a boolean key.

**Fix.** The client writes a boolean as `true` or `false`. Every call that names a key raises `TypeError` for a value that no key has.

**Test.** `python/tests/test_keys.py`.

## A second reading

[A member of an enum](python-enum-key-reads-zeros.md) still read zeros, and whole numbers of other libraries were refused.
