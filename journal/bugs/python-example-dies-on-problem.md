# The Python example died when its node was stopped gracefully

**How it showed.** Its node got SIGTERM while it followed finals, and it died with `KeyError: 'id'`.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** It took every event with `data` for a final, also a `problem`.

**Fix.** After a problem it goes on at the next node if `retry` is true, and raises an error otherwise. A status that no other node would change is
an error too, where it used to try for ever. And a refusal after an unknown outcome now says that the event may have been saved.

**Test.** The two tests of `ExamplesTest` about problems. The wording of the refusal has none.

**Cost.** Nothing.
