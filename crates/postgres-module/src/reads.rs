//! Keeps a restarted primary from showing a transaction that walbroker lacks.
//!
//! A start makes every local commit visible, also one that was waiting for walbroker. So statements that
//! read a database wait until walbroker has confirmed the WAL of that start. Those that read only the
//! server's state do not: cluster managers, `init` and `failover` need them first.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;

use crate::ffi::{self, List, Pointer, report_message};
use crate::first_commit::wait_for_walbroker;
use crate::old_slots::{IngestionSlot, list_slots};
use crate::promotion::read_control_field;
use crate::shared_state::get_shared_state;

static NEXT_STARTUP_HOOK: OnceLock<Option<unsafe extern "C" fn()>> = OnceLock::new();
static NEXT_PERMISSION_HOOK: OnceLock<Option<ffi::CheckPermissions>> = OnceLock::new();

/// The offset of `relid` in the entries of a permission check, and the index of the argument that lists them.
static ENTRY_LAYOUT: OnceLock<(usize, usize)> = OnceLock::new();

pub(crate) unsafe fn install_hooks() {
    unsafe {
        ENTRY_LAYOUT.get_or_init(|| ffi::get_permission_entry_layout());
        NEXT_STARTUP_HOOK.get_or_init(|| ffi::shmem_startup_hook);
        ffi::shmem_startup_hook = Some(handle_start);
        NEXT_PERMISSION_HOOK.get_or_init(|| ffi::ExecutorCheckPerms_hook);
        ffi::ExecutorCheckPerms_hook = Some(handle_permission_check);
    }
}

/// Also runs when the postmaster restarts its children after the crash of one. A server without a slot,
/// such as a recovered base backup, has had no stream, and so no local commit.
unsafe extern "C" fn handle_start() {
    if let Some(hook) = NEXT_STARTUP_HOOK.wait() {
        unsafe { hook() };
    }
    let checkpoint_lsn = read_control_field(ffi::CONTROL_CHECKPOINT_OFFSET).map(u64::from_ne_bytes);
    let lsn = checkpoint_lsn.filter(|_| !has_only_slots_before(0));
    (get_shared_state().unconfirmed_checkpoint_lsn).store(lsn.unwrap_or(0), SeqCst);
}

/// Each query and `COPY` calls this after it has taken its snapshot.
unsafe extern "C" fn handle_permission_check(first: usize, second: usize, third: usize) -> bool {
    let &(id_offset, argument_index) = ENTRY_LAYOUT.wait();
    unsafe {
        let entries = List::get_elements([first, second][argument_index] as *const List);
        let is_database_entry =
            |entry: &Pointer| is_database_relation(*entry.byte_add(id_offset).cast());
        if entries.iter().any(is_database_entry) {
            wait_for_confirmed_start();
        }
        (NEXT_PERMISSION_HOOK.wait()).is_none_or(|hook| hook(first, second, third))
    }
}

/// Returns false for the system views, and for the catalogs of roles and databases, which those join.
unsafe fn is_database_relation(id: u32) -> bool {
    id != 0 && !ffi::SYSTEM_VIEW_IDS.contains(&id) && !unsafe { ffi::IsSharedRelation(id) }
}

/// Raises an error unless walbroker has every transaction that is visible.
pub(crate) unsafe fn wait_for_confirmed_start() {
    let state = get_shared_state();
    unsafe {
        // Both events end the waits of commits, before they end this process.
        if state.is_stopping.load(SeqCst) || !ffi::PostmasterIsAliveInternal() {
            report_message(
                ffi::FATAL,
                c"cannot read: the server is stopping, and may show commits that walbroker lacks",
                c"Connect again once the server has restarted.",
            );
        }
        if state.unconfirmed_checkpoint_lsn.load(SeqCst) != 0 {
            wait_for_walbroker(
                || is_start_confirmed(),
                c"cannot read and cannot commit: walbroker has not streamed this server's WAL within walbroker.first_stream_timeout",
                c"The transaction is rolled back. Run `walbroker postgres init --name` with this server's address, or start `walbroker postgres ingest`. Rewind a former primary. On a copy, drop the slot walbroker_TIMELINE.",
            );
            state.unconfirmed_checkpoint_lsn.store(0, SeqCst);
        }
    }
}

/// A former primary that replays a later timeline has no abandoned WAL.
unsafe fn is_start_confirmed() -> bool {
    let checkpoint_lsn = get_shared_state().unconfirmed_checkpoint_lsn.load(SeqCst);
    let mut replay_timeline = 0;
    unsafe {
        // Both are zero after a clean shutdown, whose checkpoint follows every commit.
        let replay_lsn = ffi::GetXLogReplayRecPtr(&mut replay_timeline);
        let confirmed_lsn = ffi::get_confirmed_lsn();
        checkpoint_lsn == 0
            || confirmed_lsn >= checkpoint_lsn.max(replay_lsn)
            || has_only_slots_before(replay_timeline)
    }
}

/// Returns false after an error.
pub(crate) fn has_only_slots_before(postgres_timeline: u32) -> bool {
    let is_earlier = |slot: &IngestionSlot| slot.postgres_timeline < postgres_timeline;
    list_slots().is_ok_and(|slots| slots.iter().all(is_earlier))
}
