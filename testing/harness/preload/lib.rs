//! An `LD_PRELOAD` library that injects faults into one process, on 64-bit Linux.
//!
//! It wraps the C functions behind `std`'s `write`, `write_at`, `sync_data`, `sync_all`,
//! `SystemTime::now` and `connect`. It has no dependencies, so that `build.rs` needs only rustc.

mod protocol;
mod routes;
mod undo;

use std::ffi::{CStr, c_char, c_int, c_void};
use std::fs::{self, File};
use std::io::Seek;
use std::mem::{ManuallyDrop, transmute_copy};
use std::os::fd::{AsRawFd, FromRawFd};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;
use std::{env, ptr};

use protocol::{CONTROL_FILE, CONTROL_VARIABLE, Control, DATA_VARIABLE};
use routes::SocketAddress;

const RTLD_NEXT: isize = -1;
const PROT_READ_WRITE: c_int = 3;
const MAP_SHARED: c_int = 1;
const F_GETFL: c_int = 3;
const O_APPEND: c_int = 0o2000;
const O_DSYNC: c_int = 0o10000;
const CLOCK_REALTIME: c_int = 0;
const CLOCK_REALTIME_COARSE: c_int = 5;

unsafe extern "C" {
    fn dlsym(handle: isize, name: *const c_char) -> *mut c_void;
    fn fcntl(descriptor: c_int, command: c_int, ...) -> c_int;
    fn mmap(
        address: *mut c_void,
        length: usize,
        protection: c_int,
        flags: c_int,
        descriptor: c_int,
        offset: i64,
    ) -> *mut c_void;
}

#[repr(C)]
struct Timespec {
    seconds: i64,
    nanoseconds: i64,
}

/// The settings, and the functions that this library wraps.
struct State {
    control: Option<&'static Control>,
    control_directory: PathBuf,
    data_directory: Option<PathBuf>,
    write: unsafe extern "C" fn(c_int, *const c_void, usize) -> isize,
    pwrite64: unsafe extern "C" fn(c_int, *const c_void, usize, i64) -> isize,
    fsync: extern "C" fn(c_int) -> c_int,
    fdatasync: extern "C" fn(c_int) -> c_int,
    clock_gettime: unsafe extern "C" fn(c_int, *mut Timespec) -> c_int,
    connect: unsafe extern "C" fn(c_int, *const SocketAddress, u32) -> c_int,
}

static STATE: LazyLock<State> = LazyLock::new(|| {
    let control_directory = env::var_os(CONTROL_VARIABLE).map(PathBuf::from);
    // SAFETY: each field has the type of the C function that it is named after.
    unsafe {
        State {
            control: control_directory.as_deref().map(map_control_file),
            control_directory: control_directory.unwrap_or_default(),
            data_directory: env::var_os(DATA_VARIABLE).map(PathBuf::from),
            write: find_next_function(c"write"),
            pwrite64: find_next_function(c"pwrite64"),
            fsync: find_next_function(c"fsync"),
            fdatasync: find_next_function(c"fdatasync"),
            clock_gettime: find_next_function(c"clock_gettime"),
            connect: find_next_function(c"connect"),
        }
    }
});

/// Runs at load time, because the first `write` may come from a signal handler.
#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn() = initialize_state;

extern "C" fn initialize_state() {
    LazyLock::force(&STATE);
}

/// `Function` must be a pointer to the type of the function `name`.
unsafe fn find_next_function<Function>(name: &CStr) -> Function {
    // SAFETY: `name` is a C string, and the caller guarantees the type.
    unsafe {
        let address = dlsym(RTLD_NEXT, name.as_ptr());
        assert!(!address.is_null(), "the C library has no function {name:?}");
        transmute_copy(&address)
    }
}

fn map_control_file(control_directory: &Path) -> &'static Control {
    let file = File::options()
        .read(true)
        .write(true)
        .open(control_directory.join(CONTROL_FILE));
    let file = file.expect("cannot open the fault control file");
    // SAFETY: the file has the size of `Control`, which is only atomics, and is never unmapped.
    unsafe {
        let address = mmap(
            ptr::null_mut(),
            size_of::<Control>(),
            PROT_READ_WRITE,
            MAP_SHARED,
            file.as_raw_fd(),
            0,
        );
        assert_ne!(
            address.addr(),
            usize::MAX,
            "cannot map the fault control file"
        );
        &*address.cast()
    }
}

/// Borrows `descriptor` if it is in the data directory. It is async-signal-safe for pipes and sockets.
fn find_data_file(descriptor: c_int) -> Option<ManuallyDrop<File>> {
    let data_directory = STATE.data_directory.as_ref().filter(|_| descriptor >= 0)?;
    // SAFETY: the file is used only during the wrapped call, and is not closed.
    let file = ManuallyDrop::new(unsafe { File::from_raw_fd(descriptor) });
    file.metadata()
        .ok()
        .filter(|metadata| metadata.is_file() || metadata.is_dir())?;
    let path = fs::read_link(undo::get_descriptor_path(&file)).ok()?;
    path.starts_with(data_directory).then_some(file)
}

fn has_flag(descriptor: c_int, flag: c_int) -> bool {
    // SAFETY: F_GETFL takes no further argument.
    unsafe { fcntl(descriptor, F_GETFL) & flag != 0 }
}

/// Waits out a stall. Only then does a power loss no longer undo the writes to `file`.
fn complete_sync(file: &File) {
    while STATE
        .control
        .is_some_and(|control| control.is_sync_stalled.load(SeqCst) != 0)
    {
        std::thread::sleep(Duration::from_millis(2));
    }
    undo::remove_records(&STATE.control_directory, file).expect("cannot remove an undo file");
}

fn run_sync(descriptor: c_int, sync: extern "C" fn(c_int) -> c_int) -> c_int {
    let result = sync(descriptor);
    if result == 0
        && let Some(file) = find_data_file(descriptor)
    {
        complete_sync(&file);
    }
    result
}

/// `offset` is `None` for a write at the file's position.
fn run_write(
    descriptor: c_int,
    offset: Option<u64>,
    length: usize,
    write: impl FnOnce() -> isize,
) -> isize {
    let Some(mut file) = find_data_file(descriptor) else {
        return write();
    };
    let offset = match offset {
        _ if has_flag(descriptor, O_APPEND) => file.metadata().map(|metadata| metadata.len()),
        Some(offset) => Ok(offset),
        None => file.stream_position(),
    };
    offset
        .and_then(|offset| undo::append_record(&STATE.control_directory, &file, offset, length))
        .expect("cannot write an undo record");
    let result = write();
    if result >= 0 && has_flag(descriptor, O_DSYNC) {
        complete_sync(&file);
    }
    result
}

#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    run_sync(descriptor, STATE.fsync)
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    run_sync(descriptor, STATE.fdatasync)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn write(descriptor: c_int, data: *const c_void, length: usize) -> isize {
    // SAFETY: the arguments are the caller's.
    run_write(descriptor, None, length, || unsafe {
        (STATE.write)(descriptor, data, length)
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(
    descriptor: c_int,
    data: *const c_void,
    length: usize,
    offset: i64,
) -> isize {
    // SAFETY: the arguments are the caller's.
    run_write(descriptor, Some(offset as u64), length, || unsafe {
        (STATE.pwrite64)(descriptor, data, length, offset)
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: c_int, time: *mut Timespec) -> c_int {
    // SAFETY: the arguments are the caller's.
    let result = unsafe { (STATE.clock_gettime)(clock, time) };
    if let (0, CLOCK_REALTIME | CLOCK_REALTIME_COARSE, Some(control)) =
        (result, clock, STATE.control)
    {
        // SAFETY: the successful call has initialized `time`.
        let time = unsafe { &mut *time };
        let offset_ms = control.clock_offset_ms.load(SeqCst);
        let nanoseconds = time.nanoseconds + offset_ms.rem_euclid(1000) * 1_000_000;
        time.seconds += offset_ms.div_euclid(1000) + nanoseconds / 1_000_000_000;
        time.nanoseconds = nanoseconds % 1_000_000_000;
    }
    result
}

#[unsafe(no_mangle)]
unsafe extern "C" fn connect(
    descriptor: c_int,
    address: *const SocketAddress,
    length: u32,
) -> c_int {
    // SAFETY: the caller passes `length` readable bytes.
    let destination = (length == SocketAddress::SIZE).then(|| unsafe { address.read_unaligned() });
    let proxy =
        destination.and_then(|destination| routes::redirect_socket(descriptor, destination));
    // SAFETY: the arguments are the caller's, or an address of the same length.
    unsafe {
        (STATE.connect)(
            descriptor,
            proxy.as_ref().map_or(address, ptr::from_ref),
            length,
        )
    }
}
