# A download omitted symbolic links

The project's manual stated it. A program that points `latest` at its newest save lost that link, with exit code 0.

**Cause.** The export was a directory on the host, where a link with a target that the program chooses is a danger.

**Fix.** The export is a tar archive, so no link exists on an agent's disk. The agent refuses an entry below a link, and the command follows
no link while it extracts.

**Tests.** `keeps_times_permissions_links_holes_and_names_also_for_gnu_tar`, `rejects_entries_that_lead_outside_the_output_directory`,
`follows_no_link_of_an_archive`.

**Cost.** A downloaded link has the program's target, which can be any path on the operator's machine.
