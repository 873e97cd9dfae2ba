//! A preloaded library that delays or fails every name lookup, as the file `NAME_FAULT_PATH` says.
//! Each name resolves to the loopback address, so no name server is asked.

use std::ffi::{c_char, c_int, c_void};
use std::time::Duration;

type GetAddrInfo =
    unsafe extern "C" fn(*const c_char, *const c_char, *const c_void, *mut c_void) -> c_int;

const RTLD_NEXT: isize = -1;
const EAI_AGAIN: c_int = -3;
/// How long glibc waits for a silent name server before it asks the next.
const RESOLVER_TIMEOUT: Duration = Duration::from_secs(5);

unsafe extern "C" {
    fn dlsym(handle: isize, name: *const c_char) -> GetAddrInfo;
}

#[unsafe(no_mangle)]
unsafe extern "C" fn getaddrinfo(
    _name: *const c_char,
    service: *const c_char,
    hints: *const c_void,
    result: *mut c_void,
) -> c_int {
    let path = std::env::var_os("NAME_FAULT_PATH").unwrap_or_default();
    match std::fs::read_to_string(path).as_deref() {
        Ok("outage") => return EAI_AGAIN,
        Ok("delay") => std::thread::sleep(RESOLVER_TIMEOUT),
        _ => {}
    }
    // SAFETY: libc has this function, and the other arguments are the caller's.
    unsafe {
        dlsym(RTLD_NEXT, c"getaddrinfo".as_ptr())(c"127.0.0.1".as_ptr(), service, hints, result)
    }
}
