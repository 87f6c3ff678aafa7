//! Shows how far a backup, a restore or a check has got: as a bar on a terminal, and otherwise as a line now and then.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};

use indicatif::{HumanCount, MultiProgress, ProgressBar, ProgressFinish, ProgressStyle};
use tideline_archive::Progress;

const STEPS: u64 = 10_000;
const LINE_EVERY_SECONDS: u64 = 10;

/// Several collections may be backed up at once.
static BARS: LazyLock<MultiProgress> = LazyLock::new(MultiProgress::new);

/// The bar is cleared once the result is dropped.
pub fn shown_as(name: &str) -> Progress {
    let style =
        ProgressStyle::with_template("{prefix} {wide_bar} {percent}%{msg}, {eta} left").expect("it is valid");
    let bar = BARS.add(ProgressBar::new(STEPS).with_style(style).with_prefix(name.to_owned()));
    let (bar, lines) = (bar.with_finish(ProgressFinish::AndClear), AtomicU64::new(0));
    Progress(Arc::new(move |share, changes| {
        bar.set_message(if changes > 0 {
            format!(", {} changes", HumanCount(changes))
        } else {
            String::new()
        });
        bar.set_position((share * STEPS as f64) as u64);
        let due = bar.elapsed().as_secs() / LINE_EVERY_SECONDS;
        if bar.is_hidden() && lines.swap(due, Relaxed) < due {
            eprintln!("{}: {:.0}%{}", bar.prefix(), 100.0 * share, bar.message());
        }
    }))
}
