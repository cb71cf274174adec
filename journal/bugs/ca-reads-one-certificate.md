# `--ca` trusted only the first certificate of a bundle

**How it showed.** By reading. The commands took one authority from a PEM file, where the nodes and the Java client take all. So they refused nodes whose authority came second.

**Found by.** A tester.

**Cause.** `Credentials.trusting` read one certificate.

**Fix.** It reads all.

**Test.** `CredentialsTest.aClientTrustsEveryAuthorityInABundle`.

**Cost.** Nothing.
