//! Makes a standby's WAL receiver leave a frozen gateway.
//!
//! That gateway's kernel accepts the connection, and PostgreSQL has no timeout before the stream starts. So
//! a timer ends the receiver, and its successor starts with the next host. This covers only connections to
//! gateways: the login by `connect_timeout`, and each command by `wal_receiver_timeout`.

use std::cell::Cell;
use std::ffi::{CStr, c_char};
use std::ptr::null_mut;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::conninfo::Conninfo;
use crate::ffi::{self, ReceiverFunction, report_message};
use crate::ownership::format_timelines;
use crate::shared_state::get_shared_state;

const GATEWAY_USER_SUFFIX: &str = "@walbroker";

/// The index of `walrcv_connect` in [`SERVER_FUNCTIONS`].
const CONNECT_INDEX: usize = 0;

/// PostgreSQL's functions, in the order of the wrappers.
static SERVER_FUNCTIONS: OnceLock<[ReceiverFunction; 5]> = OnceLock::new();

thread_local! {
    /// Sends SIGTERM. Only a WAL receiver that connects to a gateway has it.
    static TIMER: Cell<Option<libc::timer_t>> = const { Cell::new(None) };
}

pub(crate) fn is_gateway_receiver() -> bool {
    TIMER.get().is_some()
}

/// Loads the receiver's library in the postmaster, so that each receiver inherits the wrapped functions.
pub(crate) unsafe fn install_hooks() {
    let wrappers: [ReceiverFunction; _] = [
        connect_to_server,
        run_command::<1>,
        run_command::<2>,
        run_command::<3>,
        run_command::<4>,
    ];
    unsafe {
        ffi::load_file(c"libpqwalreceiver".as_ptr(), false);
        let indexes = ffi::get_blocking_receiver_indexes();
        SERVER_FUNCTIONS.get_or_init(|| {
            std::array::from_fn(|index| {
                ffi::WalReceiverFunctions
                    .add(indexes[index])
                    .replace(wrappers[index])
            })
        });
    }
}

unsafe extern "C" fn connect_to_server(
    mut conninfo: usize,
    second: usize,
    third: usize,
    fourth: usize,
    fifth: usize,
    sixth: usize,
) -> usize {
    let mut timeout = Duration::ZERO;
    unsafe {
        if CStr::from_ptr(ffi::GetBackendTypeDesc(ffi::MyBackendType)) == c"walreceiver"
            && let Some(login) = prepare_login(conninfo as *const c_char)
        {
            (conninfo, timeout) = (login.0 as usize, login.1);
        }
        let arguments = [conninfo, second, third, fourth, fifth, sixth];
        let connection = call_with_timeout(CONNECT_INDEX, arguments, timeout);
        // libpq tries no other host after a failed TLS handshake, or after most refusals.
        if connection == 0 && is_gateway_receiver() {
            get_shared_state()
                .is_gateway_call_pending
                .store(true, Relaxed);
        }
        connection
    }
}

/// Creates the timer, and returns the connection string and the timeout, if `text` names gateways.
unsafe fn prepare_login(text: *const c_char) -> Option<(*const c_char, Duration)> {
    let mut conninfo = unsafe { Conninfo::parse(text) }?;
    conninfo
        .find_value("user")?
        .strip_suffix(GATEWAY_USER_SUFFIX)?;
    let seconds = conninfo
        .find_value("connect_timeout")
        .and_then(|value| value.trim().parse().ok());
    let state = get_shared_state();
    if state.is_gateway_call_pending.load(Relaxed) {
        state.skipped_host_count.fetch_add(1, Relaxed);
        unsafe {
            report_message(
                ffi::LOG,
                c"the last WAL receiver got no result from a gateway, so this one starts with the next host",
                c"If the log says that an administrator ended it, connect_timeout or wal_receiver_timeout has expired.",
            );
        }
    }
    conninfo.rotate_hosts(state.skipped_host_count.load(Relaxed));
    // The gateway refuses the standby of another database.
    let options = format!("--walbroker.timelines={}", format_timelines());
    conninfo.append_value("options", options);
    unsafe {
        let (mut event, mut timer): (libc::sigevent, _) = (std::mem::zeroed(), null_mut());
        (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_SIGNAL, libc::SIGTERM);
        let is_created = libc::timer_create(libc::CLOCK_MONOTONIC, &mut event, &mut timer) == 0;
        TIMER.set(is_created.then_some(timer));
    }
    // A receiver connects once, so it keeps the string.
    let text = conninfo.format_text()?.into_raw();
    Some((text, Duration::from_secs(seconds.unwrap_or(0))))
}

unsafe extern "C" fn run_command<const INDEX: usize>(
    first: usize,
    second: usize,
    third: usize,
    fourth: usize,
    fifth: usize,
    sixth: usize,
) -> usize {
    unsafe {
        let timeout = Duration::from_millis(ffi::wal_receiver_timeout as u64);
        call_with_timeout(INDEX, [first, second, third, fourth, fifth, sixth], timeout)
    }
}

/// Any error ends a WAL receiver, so none leaves its timer running. A `timeout` of zero has no limit.
unsafe fn call_with_timeout(index: usize, arguments: [usize; 6], timeout: Duration) -> usize {
    let [first, second, third, fourth, fifth, sixth] = arguments;
    set_timer(Some(timeout));
    let result =
        unsafe { SERVER_FUNCTIONS.wait()[index](first, second, third, fourth, fifth, sixth) };
    set_timer(None);
    result
}

/// Marks the start of a call with `timeout`, or its end with `None`.
fn set_timer(timeout: Option<Duration>) {
    let Some(timer) = TIMER.get() else {
        return;
    };
    get_shared_state()
        .is_gateway_call_pending
        .store(timeout.is_some(), Relaxed);
    let timeout = timeout.unwrap_or_default();
    unsafe {
        let mut setting: libc::itimerspec = std::mem::zeroed();
        setting.it_value.tv_sec = timeout.as_secs() as _;
        setting.it_value.tv_nsec = timeout.subsec_nanos().into();
        libc::timer_settime(timer, 0, &setting, null_mut());
    }
}
