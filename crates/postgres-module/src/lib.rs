//! A module for PostgreSQL's `shared_preload_libraries`. **No commit succeeds before walbroker has it.**
//!
//! Each way around PostgreSQL's own wait for a synchronous standby is closed:
//!
//! | Cause | Effect with this module |
//! |---|---|
//! | `synchronous_standby_names`, also after a reload | It is fixed at `walbroker`, and saved for a start without the module. |
//! | A restart that drops the module | The server does not start. |
//! | `ALTER SYSTEM RESET ALL` | It is refused if it would remove a saved setting. |
//! | Another standby with that name | Its connection is refused. |
//! | `synchronous_commit = local` or `off`, `max_wal_senders = 0` | The commit fails, and rolls back. |
//! | A cancel request or a timeout | It is deferred until the commit has ended. |
//! | `pg_terminate_backend` | The connection closes without a result, and the commit keeps waiting. |
//! | A shutdown or a crash | The connection closes without a result. After the restart, `reads` wait. |
//! | `nextval` in a transaction that writes nothing | The commit waits. |
//! | Logical decoding, which reads the local WAL | It waits before each commit record. |
//!
//! `first_commit` makes a server that walbroker has not found refuse commits. `promotion` keeps a
//! crashed standby from becoming a primary, and `old_slots` a standby from retaining all WAL.
//! `receiver` gives a standby the timeouts that it lacks, and `ownership` tells the copies of a template apart.
//! `start_record` does that for the copies of a primary's disk. `confirmed_shutdown` lets a demoted primary read.
//!
//! Every `unsafe` function here must run on the main thread of a PostgreSQL process.

mod cancellation;
mod commits;
mod confirmed_shutdown;
mod connections;
mod conninfo;
mod decoding;
mod ffi;
mod first_commit;
mod functions;
mod idle_receiver;
mod old_slots;
mod ownership;
mod promotion;
mod reads;
mod receiver;
mod saved_settings;
mod shared_state;
mod standby_name;
mod start_guard;
mod start_record;
mod termination;

use std::ffi::{CStr, c_char, c_int};
use std::mem::offset_of;
use std::path::Path;
use std::ptr::{null, null_mut};

use self::ffi::{ModuleMagic, SUPPORTED_VERSIONS, get_setting, report_message};

/// The `application_name` of `walbroker postgres ingest`.
const STANDBY_NAME: &CStr = c"walbroker";

const VERSION: *const c_char = concat!(env!("CARGO_PKG_VERSION"), "\0").as_ptr().cast();

/// Claims to be built for the running server. Any unsupported one gets another version, and refuses
/// the library.
#[unsafe(export_name = "Pg_magic_func")]
unsafe extern "C" fn get_module_magic() -> *const ModuleMagic {
    let version = unsafe { ffi::get_server_version() }
        .clamp(*SUPPORTED_VERSIONS.start(), *SUPPORTED_VERSIONS.end());
    let byte_count = match version {
        ..18 => offset_of!(ModuleMagic, module_name),
        _ => size_of::<ModuleMagic>(),
    };
    let mut product = [0; 32];
    product[..10].copy_from_slice(b"PostgreSQL");
    Box::leak(Box::new(ModuleMagic {
        byte_count: byte_count as c_int,
        server_version: version * 100,
        max_function_argument_count: 100,
        max_index_key_count: 32,
        name_bytes: 64,
        is_float8_by_value: cfg!(target_pointer_width = "64").into(),
        product,
        module_name: c"walbroker".as_ptr(),
        module_version: VERSION,
    }))
}

#[unsafe(export_name = "_PG_init")]
unsafe extern "C" fn initialize_module() {
    unsafe {
        if !ffi::process_shared_preload_libraries_in_progress {
            report_message(
                ffi::ERROR,
                c"walbroker must be loaded at the server's start",
                c"Add it to shared_preload_libraries, and restart the server.",
            );
        }
        start_guard::register_resource_manager();
        confirmed_shutdown::clear_confirmed_shutdown();
        // No standby can connect in single-user mode, or to a server that pg_upgrade runs.
        if !ffi::IsPostmasterEnvironment || ffi::IsBinaryUpgrade {
            override_setting(c"synchronous_standby_names", c"");
            return;
        }
        standby_name::set_standby_name();
        start_guard::save_start_guard();
        // A standby that streams can get ahead of the quorum. `restore-wal` refuses the setting, but a
        // reload could start the stream before its next call.
        if get_setting(c"primary_conninfo").is_empty() {
            override_setting(c"primary_conninfo", c"");
        }
        shared_state::create_shared_state();
        connections::create_lock_file();
        first_commit::define_timeout();
        commits::install_hooks();
        decoding::install_hooks();
        functions::install_hook();
        reads::install_hooks();
        promotion::install_hook();
        saved_settings::install_hook();
        start_record::request_start_record();
        if Path::new(promotion::STANDBY_SIGNAL_FILE).exists() {
            old_slots::register_worker();
            receiver::install_hooks();
            idle_receiver::install_hook();
        }
        define_read_only_setting(
            c"walbroker.timelines",
            c"Shows the timelines whose slots this server, or the source of its base backup, has had last.",
            c"".as_ptr(),
            ownership::show_timelines as *mut _,
        );
        define_read_only_setting(
            c"walbroker.start_record",
            c"Shows the WAL record of the last start of this data directory, or of its source, as a primary.",
            c"".as_ptr(),
            start_record::show_start_record as *mut _,
        );
        // `walbroker postgres` reads this setting, so it is defined last.
        define_read_only_setting(
            c"walbroker.module_version",
            c"Shows the version of the walbroker module.",
            VERSION,
            null_mut(),
        );
        report_message(
            ffi::LOG,
            c"every commit waits for walbroker",
            c"A primary commits only while a gateway or `walbroker postgres ingest` streams its WAL.",
        );
    }
}

/// Sets `name` with a priority above that of every configuration file, until the server stops.
unsafe fn override_setting(name: &CStr, value: &CStr) {
    unsafe {
        ffi::SetConfigOption(
            name.as_ptr(),
            value.as_ptr(),
            ffi::PGC_POSTMASTER,
            ffi::PGC_S_OVERRIDE,
        );
    }
}

unsafe fn define_read_only_setting(
    name: &'static CStr,
    description: &'static CStr,
    value: *const c_char,
    show_hook: ffi::Pointer,
) {
    unsafe {
        ffi::DefineCustomStringVariable(
            name.as_ptr(),
            description.as_ptr(),
            null(),
            Box::leak(Box::new(null_mut())),
            value,
            ffi::PGC_INTERNAL,
            0,
            null_mut(),
            null_mut(),
            show_hook,
        );
    }
}
