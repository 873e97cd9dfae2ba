//! Records in the data directory which timelines its WAL belongs to.
//!
//! Copies of one template share their system identifier, and a base backup has no slots. It does copy this
//! file, so walbroker can refuse the backup, or the standby, of another database.

use std::cell::RefCell;
use std::ffi::{CString, c_char};
use std::fs::{self, File};
use std::io::{self, Write};

use crate::ffi::{self, report_message};
use crate::old_slots::list_slots;

const FILE_NAME: &str = "walbroker_timelines";

thread_local! {
    /// The result of [`show_value`].
    static SHOWN_VALUE: RefCell<CString> = RefCell::default();
}

/// Returns the ids of the timelines whose slots the server has, or else had last, with commas between them.
pub(crate) fn format_timelines() -> String {
    let slots = list_slots().unwrap_or_default();
    let mut ids = Vec::from_iter(slots.iter().map(|slot| &*slot.timeline));
    ids.dedup();
    match ids[..] {
        [] => read_file(FILE_NAME),
        _ => ids.join(","),
    }
}

/// The show hook of `walbroker.timelines`.
pub(crate) extern "C" fn show_timelines() -> *const c_char {
    show_value(format_timelines())
}

/// Returns the result of a show hook, which is valid until the next call.
pub(crate) fn show_value(value: String) -> *const c_char {
    SHOWN_VALUE.set(CString::new(value).unwrap_or_default());
    SHOWN_VALUE.with_borrow(|value| value.as_ptr())
}

/// Must run at the start of each replication connection, and so before each base backup.
pub(crate) unsafe fn record_timelines() {
    if (replace_file(FILE_NAME, &format_timelines()).and_then(|()| save_histories())).is_err() {
        unsafe {
            report_message(
                ffi::WARNING,
                c"walbroker cannot write the file walbroker_timelines or walbroker_TIMELINE.history in the data directory",
                c"Check its free space and permissions, and then take a new base backup.",
            );
        }
    }
}

/// Copies the history of each slot's timeline out of `pg_wal`, which a base backup may omit. The catalog lacks
/// the promotions before `init`, so `restore-wal` takes them from these copies, for `pg_rewind`.
fn save_histories() -> io::Result<()> {
    for slot in list_slots()? {
        let history = read_history(slot.postgres_timeline);
        if !history.is_empty() {
            replace_file(&format!("walbroker_{}.history", slot.timeline), &history)?;
        }
    }
    Ok(())
}

pub(crate) fn read_history(postgres_timeline: u32) -> String {
    read_file(&format!("pg_wal/{postgres_timeline:08X}.history"))
}

pub(crate) fn read_file(name: &str) -> String {
    let content = fs::read_to_string(name).unwrap_or_default();
    content.trim().to_owned()
}

/// Makes `line` the durable content of the file `name` in the data directory.
pub(crate) fn replace_file(name: &str, line: &str) -> io::Result<()> {
    if line == read_file(name) {
        return Ok(());
    }
    // A base backup skips files with this prefix.
    let temporary_name = format!("pgsql_tmp_walbroker_{}", std::process::id());
    let mut file = File::create(&temporary_name)?;
    writeln!(file, "{line}")?;
    file.sync_all()?;
    fs::rename(temporary_name, name)?;
    File::open(".")?.sync_all()
}
