# After Ctrl-C, the demo crashed before its audit

**How it showed.** `IllegalStateException: Shutdown in progress`, and no verdict. It was first taken for a test that fails on a busy machine, but every signal did it.

**Found by.** `DemoTest`.

**Cause.** The audit's scratch folder had got a shutdown hook, so that Ctrl-C leaves no spill files. But the demo audits *after* the signal, when Java takes no new hooks.

**Fix.** The demo's audit uses a folder that only closing deletes. Catching the exception was not enough: a signal during the audit would still have taken its folder away.
