# Modification times and modes were lost

An independent test of the file system, run by a model, found it. A server that loads its newest save loaded an older one, after a download
or if the saves were written within one second. A file of mode 0600 was downloaded as 0644.

**Cause.** An export had only paths and sizes, and the metadata of a host file only whole seconds.

**Fix.** The archive has the permission bits, and the time with nanoseconds in a PAX header. The metadata of a host file has nanoseconds in the
upper bits of a variable-length integer, so earlier recordings decode unchanged. A new field would have needed a second version of four
recorded types.

**Tests.** `keeps_times_permissions_links_holes_and_names_also_for_gnu_tar`, `keeps_the_nanoseconds_of_a_host_file_and_lists_them`,
`metadata_keeps_its_nanoseconds_and_decodes_from_released_recordings`.

**Cost.** 1 KiB for each entry of an archive, and up to 5 bytes for each entry of an index or a listing.
