# One long path or one large sparse file discarded all final files

An independent test of files and results, run by a model, found it. A path of 4,000 bytes, or an empty file of 17 GiB, made both members
discard their export. The only message was "it has not saved them".

**Cause.** The export created each file by its whole path below the state directory, and holes counted against its limit of 16 GiB.

**Fix.** The export is a tar archive, and the command extracts it by directory descriptor. Holes do not count, and the runtime skips them
without reading them. An export beyond a limit is still refused, and the download gives the reason.

**Tests.** `exports_times_permissions_links_long_paths_and_large_holes`, `unpacks_a_path_beyond_the_limit_of_linux`.

**Cost.** The messages of an export have changed. A path can have 120 KiB.
