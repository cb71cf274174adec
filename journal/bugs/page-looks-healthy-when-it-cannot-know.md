# The page looked healthy when it could not know, and blamed a healthy node

**Found by** an independent tester of the web page, in Chromium, on 0.4.0.

| How it showed | Cause | Fix |
|---|---|---|
| Opened at a gateway that was then killed, it marked a node as silent | It took the node that had answered last for the address that it calls | It marks a node only if the page came from that node's own address |
| With every gateway dead, their card vanished, and `status` had no line | Both went by the number that is connected | A node remembers that it has had gateways. Both then say "0 connected", and which nodes could not be asked |
| With only `/v1/cluster` failing, the header kept "all 3 nodes ready" | The header was no part that could grow old | It says that the state is unknown, and is dimmed like the cards |
| Opened in a stall, it had no section for views | The error went into the hidden section | A card gives the reason, also after 5 s without an answer |
| The form for the token came back after the right token | A 401 for the earlier token arrived later | Such a call is made again |
| The cluster's first window was "no such window" | It also reads the window before, for pairs | A 404 or 410 there means no events |
| A sum over 2^53 was rounded | `JSON.parse` makes doubles | It keeps the digits. A browser that does not give them still shows "about" |
| One failed read cut the plot for good | Any failure counted as the view's beginning | Only a 400, 404 or 410 does. Others are tried again after 3 s |
| "Invalid time value" before the token; "as of" by the browser's clock; keys with more spaces looked alike; "1 authorizations"; "null" | | Each is mended where it is written |

**What is left.** No node has a list of gateways, which may come and go. So the warning ends when the nodes that they used restart, and it stays until then for gateways that were retired.

**Tests.** `PageCallsTest`; `PageFaultsTest.blamesNoNodeForADeadGatewayAndWarnsThatNoneIsLeft`; `GatewaysTest.statusSaysThatAllGatewaysHaveGone`.
`PageViewsTest.listsWhatTheStreamGivesAcrossAReplacement` holds the list of alerts to the stream, at a node and through a gateway.
