# During an upgrade, a recording stopped at 1 MiB

An independent test of the operator's tools, run by a model, found it. An agent of release 0.1.0 served the download for a match on upgraded hosts. It returned 1 MiB of 3,
or no output where the first host had a gap, with exit code 0.

**Cause.** A host answers a forwarded request with one chunk of its own copy, and that release passes it on as the whole answer.

**Fix.** A host sends such a chunk only to an agent that is known to continue the search. It gives any other the whole result or an error. The command also
fails if an answer is shorter than its reported length, or if a resumed one starts before its offset.

**Test.** `rejects_the_first_chunk_of_one_host_as_a_whole_or_resumed_answer` covers the command. The answer to an agent of 0.1.0 was checked with that release.

**Cost.** The header `understudy-forwarded` has a new value. Output that an earlier agent forwards can take one more hop.
