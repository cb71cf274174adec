# With several authorities in `ca.pem`, `init --renew` wrote a certificate that no node accepted

**How it showed.** `ca.pem` had another authority before the cluster's own. `init --renew` replaced a good certificate and exited with 0, and that node never connected. That broke P63 and P91.

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** `CertificateAuthority.load` paired `ca.key` with the file's first certificate. `members add` did the same.

**Fix.** It takes the certificate that the key belongs to. If there is none, the command fails before it writes anything.

**Test.** `CredentialsTest.theAuthorityThatSignsIsTheOneThatTheKeyBelongsTo`.

**Cost.** None.
