# The Python client read an enum's key by its name, and got zeros

**Found by** an independent tester of [the fix for boolean keys](python-boolean-key-reads-zeros.md).

**How it showed.** A payment was sent with a member of `class Shop(str, Enum)` as its key, and was saved under `arcade`. With the same member, `result` and `view` gave final zeros, and `finals` gave nothing.

**Cause.** Events go through `json`, which writes the value. Addresses went through `str`, which writes `Shop.ARCADE`. The check for values that no key has passed it, since it is a `str`.

**Fix.** An address takes the text or number itself, whatever its subclass prints. That check had also refused whole numbers of other libraries, such as NumPy's, which 0.4.0 took. It takes them again.

**Cost.** None.

**Test.** `python/tests/test_keys.py`.
