# A Python stream that had raised looked complete at the next call

**Found by** an independent tester of clients, by reading.

**How it showed.** After a 410, or an interrupt, a loop that went on got `StopIteration`, as at the end of its span.

**Cause.** A generator that has raised is finished.

**Fix.** A `Problem` is raised again. After any other error the stream goes on from its position.

**Test.** `test_a_stream_that_has_stopped_at_a_problem_does_not_pass_for_ended` and `test_a_stream_goes_on_after_an_interrupt`, in `python/tests/test_client.py`.
