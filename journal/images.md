# Container images

## Problem

A studio's server arrives as a container image. Understudy ran only files of the host: a build for a newer glibc failed on `GLIBC_2.38`, absolute paths showed the host's files,
and the operator had to install each build on every host. The requirements were that a rollout to 400 hosts is a few pulls, that no failover waits for a registry, and that a warm start
takes under 0.5 s for 5 GiB and 100,000 files.

## Design

- **An image is one more lazy tree** of the [immutable root](immutable-root.md). The layers are flattened in memory into an index, and no path of a layer ever names a file of the host, so an escape has nothing to write to.
- **A store beside the content cache** keeps the files. The cache treats it as one more source of originals, so loading, verification, damage and fetching from peers needed no second implementation.
- **Every member holds the whole image** before it counts, except in a repair, which copies only the opened files first.
- **The first pull wins.** A host announces its pull, asks the others, and waits for any pull that began earlier. A holder serves four hosts at a time, so copies spread as a tree.
- **The agent pulls, with its own login.** The host that serves the request resolves the tag and holds the image before it forwards the start.

## Options

| Question | Option | Result |
|---|---|---|
| The kind of tree | A declared tree, which the process searches itself | Rejected on paper: each start loads all parts into memory, a repair would copy 5 GiB while players wait, and each recording would hold the index |
| | **A lazy tree** | Chosen. Redis starts in 101 steps. Reading `/usr`, `/etc` and `/var` of a Debian root of 4,300 files with `tar` takes 4,776 steps and 0.4 s |
| Where the files are | In the content cache | Rejected: it is emptied at each start of an agent, so a rolling upgrade would fetch all images again, and it evicts by age |
| | The compressed layers | Rejected on paper: gzip has no random access |
| | **Single large files, and a pack for each 8 MiB of small ones** | Chosen. The large image has 2,200 blobs for 106,000 files. The cache takes a large file as a hard link. Page alignment makes 5.1 GiB of layers 5.3 GiB |
| Who holds an image | Three hosts of the fleet, counted | Not built. It would shorten a cold start, but needs a registry of holders and its repair. `image pull` removes the same wait |
| Who contacts the registry | The command, which then uploads | Rejected: a matchmaker calls the API, and 5 GiB would cross the operator's link |
| | The command passes its login to the agent, as Docker's does | Rejected: the login would reach another host |
| | A tracker for each digest, chosen by a hash | Rejected on paper: one more role that can fail, for what a start time and random queries also give |
| Which registries | All | Rejected: a caller could probe the hosts' network, which no other request can |
| | **Those with a login or an entry; all if the API is on loopback** | Chosen. A local cluster needs no configuration |
| The registry client | `oci-client` | Not tried: it is asynchronous, while unpacking blocks, and the rules for redirects, resumption and error texts had to be ours |
| | **`oci-spec`, `docker_credential`, `http-auth` and `ureq`** | Chosen. They add 30 packages to the lock file |
| A new build of one image | Download all layers | Built first |
| | **Keep the listing of each layer** | Chosen. A build on the same base fetched 1 KB instead of 50 MB |
| Decompression bombs | A ratio alone | Rejected: a real file of zeros has a ratio of 1,000 |
| | **A ratio of 100 beyond 8 GiB, checked at each header; zeros become holes** | Chosen |
| The user and the image in the log | A new event | Rejected: the replication core would have had to write it |
| | **A third variant of what was `Option<String>` in `ProgramSpec`** | Chosen. Old recordings decode unchanged |

## Figures

From a development build on a shared 32-core VM, with all hosts, their state directories on tmpfs, and Debian's `docker-registry` on that machine. Each start is of Redis.

| | Time | Load average |
|---|---|---|
| Warm start, image of 5.1 GiB and 106,000 files, four hosts | 142 to 153 ms | 7 |
| Warm start, image of 110 MiB | 123 to 132 ms | 7 |
| Start of the host's own Redis, in turn with those two | 289 to 410 ms | 7 |
| Cold start of the large image from uncompressed layers, until three members hold it | 18.4 s | 7 |
| A cold start of it under the quorum protocol, with 1.2 Gbit/s for all TCP together | 97 s, and it returned with two of four members | 14 |
| Warm start under the quorum protocol: large image; small image; the host's Redis | 437 to 493 ms; 435 to 457 ms; 584 to 786 ms | 17 |
| 24 cold starts at once on 24 hosts, by tag | 3.4 s, and one download of each blob | 85 |
| The same, warm | 1.1 s | 85 |
| Warm start by tag on that cluster | 407 to 593 ms | 85 |
| Resolving a tag on a local registry, with the command | 89 to 106 ms | about 60 |
| A pull whose predecessor stops silently | 4.2 s instead of about 1 s | about 60 |

An image of Debian 13 with tini, a bash script, gosu and Teeworlds behind `tee` started from that registry on hosts of Debian 12. With the registry stopped, the real client played through three host deaths,
with freezes of 57, 48 and 80 ms and no drift. Three fuzzers ran 60,000 rounds each, and found no fault. The fourth stopped early on a wrong check of its own, and has had only 300 rounds since.

An image starts faster than a program of the host, because no member compares the statuses of its system files. The agents peaked at 68 to 102 MiB with the large image. Nothing was run on more than 24 hosts, or over a real network.

## Wrong guesses

- A host that did not answer counted as one without the image. A new member could then have counted without its files while the only holder was paused. Such a pull now fails, and is repeated.
- Eviction added up the sizes in the order of use, so one image above the whole budget also removed all older ones that fitted.
- Whiteouts look like ordinary entries, but apply only to lower layers, wherever they stand in their own. They also must not follow symbolic links: a layer can replace a link with an opaque directory, and that would empty the target.
- The `tar` crate reads an extended header of any announced size into memory, and refuses a layer that ends without padding, which `umoci insert` can write. One reader below it bounds the headers and supplies the padding.

## Left open

- A compressed archive of a whole image is refused, since its digest could be found only by unpacking it at each start.
- The first open of a large file hashes all of it while the match waits. Chunked hashes would let it load on demand.
- `check` and `replay` keep no store between runs.
