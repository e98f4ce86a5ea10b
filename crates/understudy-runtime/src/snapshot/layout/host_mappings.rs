//! Keeps the number of host mappings below `vm.max_map_count`.
//!
//! Linux does not merge adjacent mappings whose pages were written separately or moved, so one region
//! can consist of any number of them. Mapping such fragments anew, as one, is invisible to the guest.

use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::remap_region;
use crate::memory::{AddressSpace, Backing, ContentSource, Region, host};
use crate::snapshot::pages::get_region_pages;
use crate::snapshot::tracker::WriteTracker;

/// The default `vm.max_map_count`, less a margin for one syscall and for the runtime itself.
const MAX_MAPPING_COUNT: usize = 60_000;
/// Fragments are merged until no more than this count is left.
const TARGET_MAPPING_COUNT: usize = 50_000;
/// The first bound on the length of a merged mapping. Short ones are the cheapest to copy.
const MIN_MERGED_BYTES: u64 = 64 << 10;

static MAPS_FILE: OnceLock<File> = OnceLock::new();
/// The number of host mappings when they were last counted.
static MAPPING_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Opens the list of host mappings. Call it before the sandbox is installed.
pub fn open_maps_file() -> io::Result<()> {
    let file = File::open("/proc/self/maps")?;
    MAPS_FILE.get_or_init(|| file);
    Ok(())
}

impl AddressSpace {
    /// Merges fragments of the regions if the host may be near its limit.
    #[inline]
    pub fn limit_host_mappings(&self, content: &mut dyn ContentSource) {
        limit_host_mappings(self.iterate_regions(), content);
    }
}

/// Merges fragments of the ascending `regions` if the host may be near its limit.
#[inline]
pub(super) fn limit_host_mappings<'a>(
    regions: impl Iterator<Item = &'a Region>,
    content: &mut dyn ContentSource,
) {
    if host::may_have_added_mappings(MAX_MAPPING_COUNT - MAPPING_COUNT.load(Relaxed)) {
        let count = merge_fragments(regions.collect(), content)
            .unwrap_or_else(|error| panic!("cannot merge host mappings: {error}"));
        MAPPING_COUNT.store(count.min(TARGET_MAPPING_COUNT), Relaxed);
    }
}

/// Returns the number of host mappings that remain.
#[cold]
fn merge_fragments(regions: Vec<&Region>, content: &mut dyn ContentSource) -> io::Result<usize> {
    let mut max_bytes = MIN_MERGED_BYTES;
    loop {
        let mappings = read_host_mappings()?;
        let mut excess_count = mappings.len().saturating_sub(TARGET_MAPPING_COUNT);
        if excess_count == 0 || max_bytes == u64::MAX {
            return Ok(mappings.len());
        }
        for region in regions.iter().filter(|region| region.alias_offset.is_none()) {
            let first_index = mappings.partition_point(|mapping| mapping.start < region.start);
            let end_index = mappings.partition_point(|mapping| mapping.end <= region.end);
            let mut fragments = &mappings[first_index..end_index.max(first_index)];
            while let Some(first) = fragments.first().filter(|_| excess_count > 0) {
                let count = fragments.partition_point(|last| last.end - first.start <= max_bytes);
                let count = count.clamp(1, excess_count + 1);
                if count > 1 {
                    let range = first.start..fragments[count - 1].end;
                    remap_fragments(&region.clip_to_range(&range), content)?;
                }
                (fragments, excess_count) = (&fragments[count..], excess_count - (count - 1));
            }
        }
        max_bytes = max_bytes.saturating_mul(8);
    }
}

fn remap_fragments(region: &Region, content: &mut dyn ContentSource) -> io::Result<()> {
    let (tracker, mut remainder) = (WriteTracker::get_or_create()?, get_region_pages(region));
    let mut private_pages = Vec::new();
    while !remainder.is_empty() {
        let runs = tracker.scan_pages(&mut remainder, region.backing != Backing::Anonymous)?;
        private_pages.extend(runs.into_iter().map(|run| run.pages));
    }
    remap_region(region, region, &private_pages, content);
    Ok(())
}

/// Reads a file with `pread`, since the sandbox allows no `lseek`.
struct PositionalReader<'a> {
    file: &'a File,
    offset: u64,
}

impl Read for PositionalReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read_at(buffer, self.offset).inspect(|&count| self.offset += count as u64)
    }
}

/// Returns the addresses of all host mappings, in ascending order.
fn read_host_mappings() -> io::Result<Vec<Range<u64>>> {
    let (file, mut text) = (MAPS_FILE.get().expect("open_maps_file has run"), Vec::new());
    PositionalReader { file, offset: 0 }.read_to_end(&mut text)?;
    let parse_line = |line: &str| {
        let mut fields = line.split(['-', ' ']).map(|field| u64::from_str_radix(field, 16).ok());
        Some(fields.next()??..fields.next()??)
    };
    let mappings: Option<_> = String::from_utf8_lossy(&text).lines().map(parse_line).collect();
    mappings.ok_or_else(|| io::Error::other("a line of /proc/self/maps has no address range"))
}
