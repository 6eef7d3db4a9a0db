# T4: nginx answered 502 for a gate's 503 while another gate was down

**Fixed,** in the shipped config. A copy that was made earlier needs the same change.

**Found by** a tester, with the shipped configs in front of real gates.

**How it showed.** With one of two gates stopped, 15 of 30 calls with a version token that was ahead got 502, with no reason and no `Retry-After`. The healthy gate had answered 503 `version_ahead`.
A session that had just been made in another region could get the same.

**The cause.** A 503 sends the check on to the next gate, and nginx keeps only the last try's status and headers. The gate that was down had the last word.

**The fix.** If the last try got no answer and an earlier one got 503, nginx asks the gates once more, and the first answer stands. `/tollgate/sessions` does the same.
Turning the 502 into a 503 would have been shorter, but the reason is lost by then. The check's location is now `/tollgate/check/`, so that the second round can be nested in it and send the same headers.

**The test.** `TestNginxGivesALiveGatesReasonThoughAnotherIsDown` failed before, for checks and for sessions.

**The cost.** Only such a call pays. It asks one live gate again, waits there again if it asked to wait, and may wait again for each gate that hangs. Paths under `/tollgate/check/` no longer reach the API.
