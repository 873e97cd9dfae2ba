//! Shutdown on SIGTERM, SIGHUP and Ctrl-C.

use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

/// Returns a token that SIGTERM, SIGINT or SIGHUP cancels. From then on, none of them ends the
/// process. SIGHUP stays ignored under `nohup`.
pub fn listen_for_shutdown() -> std::io::Result<CancellationToken> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let hangup_kind = match is_signal_ignored(SignalKind::hangup()) {
        true => SignalKind::terminate(),
        false => SignalKind::hangup(),
    };
    let mut hangup = signal(hangup_kind)?;
    let shutdown = CancellationToken::new();
    let trigger = shutdown.clone();
    tokio::spawn(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
            _ = hangup.recv() => {}
        }
        tracing::info!("shutting down");
        trigger.cancel();
    });
    Ok(shutdown)
}

fn is_signal_ignored(kind: SignalKind) -> bool {
    // SAFETY: zero bytes are a valid `sigaction`, and without a new action the call only fills it.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(kind.as_raw_value(), std::ptr::null(), &raw mut action) == 0
            && action.sa_sigaction == libc::SIG_IGN
    }
}

/// Returns a token that only SIGINT cancels.
pub(crate) fn listen_for_interrupt() -> std::io::Result<CancellationToken> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let token = CancellationToken::new();
    let trigger = token.clone();
    tokio::spawn(async move {
        interrupt.recv().await;
        trigger.cancel();
    });
    Ok(token)
}
