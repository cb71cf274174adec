# `--ca` read certificates that were commented out

**How it showed.** With `# ` before each line of a retired authority, the commands could not read the file. With `# ` before its first line only, they trusted that authority.

**Found by.** A tester who attacked the fix of [ca-refuses-file-with-key](ca-refuses-file-with-key.md), on real processes. That fix caused it.

**Cause.** A certificate's block could begin anywhere in a line.

**Fix.** It must begin the line (`TrustedAuthorities.CERTIFICATE`).

**Test.** `CredentialsTest.anAuthorityThatIsCommentedOutIsNotTrusted`.

**Cost.** None.
