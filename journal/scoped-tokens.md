# Scoped tokens

## Problem

The matchmaker, the relays and the status page needed the token that runs programs on every host. A revoked token must not come back, although the arbiter can be restored from a backup.

## Surviving a rollback

| Option | Verdict |
|---|---|
| Signed tokens with a short lifetime | Not built. Their renewal needs a long-lived token |
| Refuse all tokens from before a data loss | Not built. It stops the matchmaker until an operator acts, and nobody detects a rollback during which all agents restart |
| A table whose entries only become revoked, which every agent merges into the arbiter | Chosen. It needs no detection of the loss |

An agent keeps only the revocations on its disk. With valid tokens there, a host that returns with an old disk to an empty arbiter would bring one back.

## Checking a request

A read for each request would add a round trip to each allocation, and let anyone load the arbiter. An agent instead relies on its copy for 1 s from the start of a read, and a change returns after that second.
So a revocation is complete when its command returns, also on a paused agent, and an idle agent reads nothing for it.

The caller generates the secret. Otherwise a lost response would leave a valid token that nobody has, and a retry could not return it, since only its hash is stored.

Routes are allowed by a table, so a new route needs the operator token until someone decides otherwise. The header that marks a forwarded request makes handlers skip their checks, so a scoped token may not send it.
