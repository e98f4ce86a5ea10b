//! Hashes the system directories before the agents or the runs that share those hashes.

use anyhow::Result;
use bytesize::ByteSize;
use indicatif::{ProgressBar, ProgressStyle};
use understudy_supervisor::{HashProgress, Progress, SystemFiles, find_hash_directory};

/// Captures the system tree, and shows the progress if many of its files have no stored hash.
pub fn capture_system_tree(system_files: &SystemFiles) -> Result<()> {
    let style = ProgressStyle::with_template("{bar:40} {bytes}/{total_bytes}, {eta} left")?;
    let mut progress_bar = None;
    let mut show_progress = |HashProgress { hashed_bytes, total_bytes }| {
        let progress_bar = progress_bar.get_or_insert_with(|| {
            let size = ByteSize::b(total_bytes);
            eprintln!("hashing {size} of system files; later runs reuse the hashes");
            ProgressBar::no_length().with_style(style.clone())
        });
        progress_bar.set_length(total_bytes);
        progress_bar.set_position(hashed_bytes);
    };
    let result = system_files.refresh_tree(
        std::time::Duration::ZERO,
        &Progress::default(),
        &mut show_progress,
    );
    progress_bar.inspect(ProgressBar::finish_and_clear);
    Ok(result.map(drop)?)
}

/// Stores the hashes of the system files for the agents that this process will start.
pub fn prepare_system_hashes() -> Result<()> {
    let Some(directory) = find_hash_directory(None) else { return Ok(()) };
    capture_system_tree(&SystemFiles::new(Vec::new(), Some(&directory)))
}
