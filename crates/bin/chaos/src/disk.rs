//! Faults of a node's data folder: going back to an old copy, and flipped bits.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use tideline_corpus::SeededRng;

const MAX_FLIPS: u64 = 6;

/// Replaces `to` by a copy of `from`. Nothing may be writing to `from` meanwhile.
pub fn copy(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    fs::remove_dir_all(to)?;
    fs::create_dir(to)?;
    for file in files(from) {
        let target = to.join(file.strip_prefix(from).expect("it was found there"));
        fs::create_dir_all(target.parent().expect("it is in a folder"))?;
        fs::copy(file, target)?;
    }
    Ok(())
}

/// Flips one bit in each of a few files. It writes in place, so that a running node's memory maps
/// see the change too.
pub fn flip_bits(folder: &Path, rng: &mut SeededRng) -> io::Result<()> {
    let files = files(folder);
    for _ in 0..(1 + rng.below(MAX_FLIPS)).min(files.len() as u64) {
        match flip_bit(rng.pick(&files).as_path(), rng) {
            // The file is empty, or its node has just deleted it.
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) => {}
            outcome => outcome?,
        }
    }
    Ok(())
}

fn flip_bit(path: &Path, rng: &mut SeededRng) -> io::Result<()> {
    let file = fs::File::options().read(true).write(true).open(path)?;
    let offset = rng.below(file.metadata()?.len());
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset)?;
    file.write_all_at(&[byte[0] ^ (1 << rng.below(8))], offset)
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}
