# Owners that differ in incomplete windows could halt a view, or leave its later bounds wrong

**How it showed.** Only in a test that gives a view two steps which disagree. No simulated or real cluster has been seen to send such steps.

**Cause.** A view takes each stretch of partials from any owner. After a loss, two owners may differ in an incomplete window, so one step can have a straddling event that the next one lacks.
A distinct value, a minimum or a maximum then left a window that it had not entered, which threw. A watched key's sum kept the half in its bounds for good, also in later finals.

**Fix.** On a cluster such a count stops at 0, and the `Grader` is built again when the last incomplete step leaves the window. `replay` keeps the strict check.

**Test.** `HalfStraddlerTest`.
