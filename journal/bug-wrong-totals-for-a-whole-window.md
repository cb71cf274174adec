# A window's listing gave wrong final totals from behind a preview

The cause, the fix and the tests are those of [wrong-final-while-warming-up](bug-wrong-final-while-warming-up.md).
