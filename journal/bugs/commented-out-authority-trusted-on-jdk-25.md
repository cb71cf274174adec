# On JDK 25, an authority that was commented out was still trusted

**How it showed.** No certificate in `ca.pem` began a line, and one was commented out. On JDK 25, a peer with a certificate of that one became a member. JDK 17 refused the file.

**Found by.** A tester who attacked the fix of [nodes-trust-commented-out-authority](nodes-trust-commented-out-authority.md), on real processes.

**Cause.** `TrustedAuthorities` gave such a file to the JDK whole, as if it were in another format. JDK 25 finds a certificate's beginning anywhere in a line.

**Fix.** Of a PEM file the JDK gets only the certificates that begin a line, even if there are none. A byte-order mark may come first.

**Test.** `CredentialsTest.anAuthorityThatIsCommentedOutIsNotTrusted` failed without it on JDK 25. CI runs JDK 17, where it passes either way.

**Cost.** Nothing.
