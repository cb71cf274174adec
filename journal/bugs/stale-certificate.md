# A new node kept the certificate of a mistyped host

**How it showed.** Found by reading, and then shown by its test. `members add` makes a certificate before the cluster agrees. If it was stopped there and run again with
another host, the node kept the first host's certificate, which clients refuse.

**Found by.** The independent review of b356b388, in its list of suspects, from reading.

**Cause.** `NodeRegistration.certify` kept any certificate that existed.

**Fix.** It makes a new one if the cluster's own authority made the old one for another host.

**Test.** `StaleCertificateTest`.

**Cost.** Nothing.
