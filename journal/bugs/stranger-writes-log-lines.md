# A stranger could write a line in the log with each connection

**How it showed.** A broken TLS record on a binary connection was logged, without a token and without a limit.

**Found by.** The independent review of b356b388, in its list of suspects, from reading.

**Cause.** It comes wrapped in another exception, and so was not taken for a fault of the connection.

**Fix.** It is closed in silence, like any that breaks.

**Test.** `ProtocolLimitsTest.aStrangersBrokenTlsRecordWritesNoLineInTheLog`.

**Cost.** Nothing.
