# ST4, PR5: new matches read the files of a replaced image

**Found by** two independent tests, run by models: `cases/storage/image_serves_old_version.py` and `cases/reports/replaced_image.py`.

**Symptom.** A read-only image with fixed timestamps was mounted in place of its predecessor, and new matches silently read the old content.

**Cause.** A version of a file was its device, inode, size and ctime. The image fixes the last three, and the next mount reuses the loop device. The stored scan of the system tree trusted the same fields, also after a reboot.

**Fix.** Metadata stands for content only on the mount on which it was read (`mounts.rs`).

- The key of an import has the unique mount id of `statx`. Linux 6.7 lacks that, and gets the reused id together with the sequence number of the disk.
- A scan records the boot id and the mounts below its paths, which costs nothing for each file. It keeps a hash only on the same mount.

| Option | Verdict |
|---|---|
| Trust nothing on a read-only mount | Every start would hash the whole image, and a writable or overlaid image has the same fault |
| Compare only mount ids in the stored scan | Each mount namespace has its own, and systemd creates one at each start of the agent. So between namespaces the block device and its sequence number decide |
| The UUID of the file system | A reproducible build fixes it |

**Cost.** The first agent after a boot hashes all system files again, and so does one in a new namespace on btrfs, overlayfs or NFS. A capture makes one more `statx` for each declared file. The stored scan has a new file name.

**What remains.** A partition that is unmounted, overwritten and mounted again keeps its sequence number. A running agent notices that, but not one that restarts in a new namespace meanwhile, without a reboot.
Its system tree then has old hashes, which the first load of each file corrects. The path for Linux 6.7 was not run.

**Tests.** `a_file_is_read_again_on_a_new_mount`, `the_files_of_a_new_mount_are_hashed_again` and `a_mount_is_the_same_only_within_one_boot_and_on_one_disk`.
