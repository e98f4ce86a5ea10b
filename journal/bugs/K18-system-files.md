# A large system directory listed as empty, and system files mixed versions

- **Found by** the project's own manual. The hard links and the quota were leads of an independent test, run by a model.

| Symptom | Cause | Fix |
|---|---|---|
| A system directory of over 150,000 entries was empty, also for lookups | Its listing exceeded one record, and the kernel took any error for no entries | It arrives in parts. Each request names the last entry, so any primary can answer. Beyond 1,000,000 entries it gives `EOVERFLOW` |
| A file that differed at its first open had the new content with the old times | The content came without metadata | It comes with its own, as if a package upgrade had rewritten the file |
| Hard links between host files were separate files | The metadata had no identity | Names with one identity share a node, which counts the names that were not looked up |
| Opening system files could fill the state disk, or fail every primary in turn | No quota | `EDQUOT` beyond 16 GiB |

- Versions that differ between hosts have [a file of their own](K18-system-files-of-another-host.md).
- **Tests.** `host_metadata` in the supervisor.
- **Cost.** Each part of a listing reads the whole directory.
