# A proxy thread looped for ever after a match was started again under its name

An independent test of the proxy, run by a model, found it. The thread used a whole core, served none of its listeners, and ignored SIGTERM.

**Cause.** A listener stored the route of any session whose match id differed from the stored one, and then queued all its sessions. A session of the old
match and one of the new match queued each other.

**Fix.** Only a session of the match of the latest token replaces the route of another match, and only sessions of that match are queued. A bound on the
loop was rejected, since the route would still alternate.

**Test.** `a_session_of_an_earlier_match_does_not_replace_the_route`.

**Cost.** None.
