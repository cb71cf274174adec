# A token went out in clear although an authority was given

**How it showed.** `get` and `send` with `--url HOST:PORT --ca ca.pem --token T` opened a plain connection, with the token in its first bytes.
The Java client did the same, also for `HTTPS://`.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** A missing scheme was taken for `http`, and the client took every scheme but `https` in small letters for plain.

**Fix.** With an authority, an address without a scheme means `https`, and `http://` is refused. The client checks this for every
connection, so also for the addresses that it learns from a node. It refuses a scheme that it does not know.

**Test.** `NodeConnectionTest` (the two tests named `withAnAuthority...`) and `CommandsTest.anAuthorityMeansTls`.

**Cost.** An authority can no longer be given for a cluster without TLS.
