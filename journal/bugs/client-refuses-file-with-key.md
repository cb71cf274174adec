# The Java client refused a file with a certificate and a private key

**How it showed.** `ClientConfig.trust`, which the Kafka connectors use too, said "is not a PEM file of certificates" of a file that `--ca` reads.
It took an empty file, and then trusted no node.

**Found by.** Looking for [ca-refuses-file-with-key](ca-refuses-file-with-key.md) elsewhere.

**Cause.** The client had its own copy of the code that reads the file.

**Fix.** Both use `TrustedAuthorities`.

**Tests.** `ClientConfigTest`.

**Cost.** Nothing.
