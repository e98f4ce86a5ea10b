# One agent with another token failed a share of all commands

**Found by** the project's own test `a_host_with_another_token_is_named_as_unavailable`, which failed in a third of its runs.

**Cause.** A command asks a random agent first, and took its `unauthorized` as final.

**Fix.** It asks one more agent, as after `arbiter_unavailable`.

**Test.** The same test, which now runs its command 20 times.

**Cost.** A command with a wrong token sends two requests.
