# `--ca` refused a file with a certificate and a private key

**How it showed.** The commands said "Can't read a certificate" of a file that they used to read.

**Found by.** A tester who attacked the fix of [ca-reads-one-certificate](ca-reads-one-certificate.md). That fix caused it.

**Cause.** Java takes every block of a PEM file for a certificate, and the command no longer stopped after the first.

**Fix.** `TrustedAuthorities` gives it only the blocks that are certificates.

**Test.** `CredentialsTest.aPrivateKeyBesideTheAuthoritiesIsPassedOver`.

**Cost.** Nothing.
