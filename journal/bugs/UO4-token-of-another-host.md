# UO4: a host with another token makes the caller's token look wrong

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** With one misconfigured host, commands with the right token failed with `unauthorized`, and did not try another copy.

**Cause.** An agent passed on the 401 that it got for its own forwarded request.

**Fix.** It reports that host as unavailable, and names the token as the cause.

**Test.** `a_host_with_another_token_is_named_as_unavailable`.
