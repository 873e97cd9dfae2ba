//! Keeps settings in `postgresql.auto.conf`, where they outlast a restart that drops this module.

use std::ffi::{c_char, c_int};
use std::fs::File;
use std::io::{self, Write};
use std::sync::OnceLock;

use crate::ffi::{self, Pointer, report_message};
use crate::standby_name::is_standby_name_saved;
use crate::start_guard::is_start_guard_saved;

const PATH: &str = "postgresql.auto.conf";

static NEXT_HOOK: OnceLock<Option<ffi::NamedObjectAccess>> = OnceLock::new();

/// Returns the last value of `name` in the file, in lower case. It overrides that of every other file.
pub(crate) fn read_saved_setting(name: &str) -> Option<String> {
    let content = String::from_utf8_lossy(&std::fs::read(PATH).ok()?).to_lowercase();
    let value = (content.lines().rev()).find_map(|line| line.trim_start().strip_prefix(name))?;
    let value = value.split('#').next()?;
    Some(value.trim_matches(['=', '\'', ' ', '\t']).to_owned())
}

/// Must run before any `ALTER SYSTEM` can.
pub(crate) fn save_setting(name: &str, value: &str) -> io::Result<()> {
    let mut file = File::options().append(true).create(true).open(PATH)?;
    file.write_all(format!("\n{name} = '{value}'\n").as_bytes())?;
    file.sync_all()
}

pub(crate) unsafe fn install_hook() {
    unsafe {
        NEXT_HOOK.get_or_init(|| ffi::object_access_hook_str);
        ffi::object_access_hook_str = Some(refuse_reset_all);
    }
}

/// `ALTER SYSTEM` calls this under its lock, before it writes the file. Only `RESET ALL` has no `name`.
unsafe extern "C" fn refuse_reset_all(
    access: c_int,
    class_id: u32,
    name: *const c_char,
    privilege: c_int,
    argument: Pointer,
) {
    unsafe {
        if (class_id, privilege) == (ffi::PARAMETER_ACL_RELATION_ID, ffi::ACL_ALTER_SYSTEM)
            && name.is_null()
            && (is_standby_name_saved() || is_start_guard_saved())
        {
            report_message(
                ffi::ERROR,
                c"ALTER SYSTEM RESET ALL would remove the settings that protect commits after a restart without walbroker",
                c"Reset other settings by name. Or add synchronous_standby_names and wal_consistency_checking to postgresql.conf, as docs/postgresql.md shows, and reset those two first.",
            );
        }
        if let Some(hook) = NEXT_HOOK.wait() {
            hook(access, class_id, name, privilege, argument);
        }
    }
}
