# A gateway gave final zeros for a key that was not ASCII

**Found by.** An independent tester of gateways, at a7b1cbc49.

**How it showed.** `curl GATEWAY/v1/windows/W/keys/Café` gave a final sum of 0 for the key `CafÃ©`, where a node gave 1,200.

**Cause.** Netty reads a request's target as one character for each byte, and its encoder writes characters as UTF-8. So the relay encoded each byte above 127 twice. That encoder also put a slash into some odd targets.

**Fix.** The relay writes the request's line with the bytes that it came with. Escaping them would have tripled their length, and so moved the limit on the line.

**Test.** `GatewaysTest.aNodeAndAGatewayReadTheSameBytesOfAnAddress`.

## A second reading

An independent tester sent 390 requests to a node and to a gateway, over TLS: odd and broken bytes in keys, `HEAD`, streams, HTTP/1.0, chunked bodies, and wrong or missing tokens. Their statuses and bodies agreed.
A gateway of 0.4.0 in front of these nodes passed reads, statements and events with new fields on.
