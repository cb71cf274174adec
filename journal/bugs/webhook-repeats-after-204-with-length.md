# A webhook that answered 204 with a length got the first alert for ever

**Found by.** An independent tester of clients, at a7b1cbc49.

**How it showed.** The receiver answered 204 with `Content-Length: 4`. It got one alert eight times in 30 s, and no other.

**Cause.** The status was judged only if the whole exchange succeeded, and the JDK's client fails such an answer.

**Fix.** The status is noted when the headers come, and counts whatever becomes of the body. That does not reach this 204, which the JDK refuses before it calls the body's handler.
So that refusal is recognized by its text. If a JDK rewords it, the test fails, and alerts are repeated but not lost.

**Test.** `WebhookTest.aSuccessCountsThoughTheBodyThatItAnnouncesNeverComes`.

## A second reading

The real command moved on after a 204 with a body, and after a 200 with broken chunks. It repeated the alert after a 500 whose body never came, a lone 103, a 302, and a reply that was only the text of the error that it looks for.
