# A rule on a misspelt kind was accepted, and never alerted

**Found by.** An independent tester who followed the manual as a new user.

**How it showed.** A file and its rule both spelled the kind `AUTHORIZATION`. `replay` read the row, found nothing, and exited with 0. A cluster accepted such rules too.

**Cause.** The reader of files changes a kind to its configured name, and the binder took any string.

**Fix.** `KindCheck` refuses `=`, `<>`, `IN`, `CASE` and `LIKE` on `kind` with a literal that matches neither name, also in subqueries and through an alias. Saved views are decoded from their plans, and so run as before.

Reads had the same mistake: `True` for a boolean column, an unknown kind, or a malformed merchant's key got 200 and zeros. Owners now ask `PossibleKeys`, which works from the view's plan, so every way in gets the same refusal.

**Cost.** A script with such a test must be corrected before it runs again. A test of a computed string, such as `SUBSTRING(kind, 1, 4)`, is not judged.

**Tests.** `EventQueryTest.whatIsNotAllowedIsRefusedWithWhatIs`, and `FreshCallsTest.aKeyThatNoEventCanGiveIsRefusedAndAnIdleOneIsNot`.

## A second reading

A cluster of 0.4.0 with renamed kinds was upgraded. Twelve views with keys from `kind`, booleans, `CASE`, `COALESCE`, `SUBSTRING` and `device` still gave their counts, as did an old window of a replaced view. A saved view that tests an unknown kind ran on, and other statements were accepted beside it. Tests by order, such as `>=`, are not checked.
