//! The thread of the event loop, which takes a batch from the sockets to the disk and back.
//!
//! The loop makes small writes itself, which saves two wake-ups each. It must outlive a disk that
//! hangs, so it waits in a slot during such a write. A watchdog continues a loop that has been
//! there for too long on a new thread, and the old thread ends with its write.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::{Notify, oneshot};

use crate::event_loop::EventLoop;

/// A write blocks the loop for at most the sum of these two.
const WATCHDOG_INTERVAL: Duration = Duration::from_millis(80);
const SLOW_WRITE_DURATION: Duration = Duration::from_millis(20);

struct Driver {
    event_loop: EventLoop,
    /// Serves only the loop's timers and sockets.
    runtime: Runtime,
}

struct Shared {
    /// The driver and the start time of its write.
    slot: Mutex<Option<(Box<Driver>, Instant)>>,
    write_started: Notify,
    result: Mutex<Option<oneshot::Sender<anyhow::Result<()>>>>,
    /// Runs every task that the loop starts.
    task_runtime: Handle,
}

/// Runs `event_loop` until the node has drained or fails, or until this future is dropped.
pub(crate) async fn run_event_loop(event_loop: EventLoop) -> anyhow::Result<()> {
    let (sender, result) = oneshot::channel();
    let shared = Arc::new(Shared {
        slot: Mutex::new(None),
        write_started: Notify::new(),
        result: Mutex::new(Some(sender)),
        task_runtime: Handle::current(),
    });
    let runtime = Builder::new_current_thread().enable_all().build()?;
    start_thread(
        &shared,
        Box::new(Driver {
            event_loop,
            runtime,
        }),
    )?;
    tokio::select! {
        result = result => result?,
        result = run_watchdog(&shared) => result,
    }
}

async fn run_watchdog(shared: &Arc<Shared>) -> anyhow::Result<()> {
    loop {
        if shared.slot.lock().is_none() {
            shared.write_started.notified().await;
        }
        tokio::time::sleep(WATCHDOG_INTERVAL).await;
        let blocked =
            (shared.slot.lock()).take_if(|(_, time)| time.elapsed() > SLOW_WRITE_DURATION);
        if let Some((driver, _)) = blocked {
            start_thread(shared, driver)?;
        }
    }
}

fn start_thread(shared: &Arc<Shared>, driver: Box<Driver>) -> std::io::Result<()> {
    let shared = shared.clone();
    let thread = std::thread::Builder::new().name("event-loop".into());
    let run_thread = move || {
        let _runtime_guard = shared.task_runtime.enter();
        let outcome = std::panic::AssertUnwindSafe(|| drive_loop(&shared, driver));
        let result = match std::panic::catch_unwind(outcome) {
            Ok(Ok(Exit::Replaced)) => return,
            Ok(result) => result.map(drop),
            Err(_) => Err(anyhow::anyhow!("the event loop panicked")),
        };
        if let Some(sender) = shared.result.lock().take() {
            _ = sender.send(result);
        }
    };
    thread.spawn(run_thread).map(drop)
}

enum Exit {
    Finished,
    /// Another thread continues the loop.
    Replaced,
}

fn drive_loop(shared: &Shared, mut driver: Box<Driver>) -> anyhow::Result<Exit> {
    let is_cancelled = || (shared.result.lock().as_ref()).is_none_or(oneshot::Sender::is_closed);
    while !is_cancelled() && !driver.event_loop.advance_drain() {
        if let Some(mut write) = driver.event_loop.flush_outputs()? {
            *shared.slot.lock() = Some((driver, Instant::now()));
            shared.write_started.notify_one();
            let result = write.execute_write();
            let Some((returned_driver, _)) = shared.slot.lock().take() else {
                write.report_result(result);
                return Ok(Exit::Replaced);
            };
            driver = returned_driver;
            if let Some(result) = result {
                driver.event_loop.handle_sync(result)?;
            }
        } else {
            (driver.runtime).block_on(driver.event_loop.run_iteration())?;
        }
    }
    Ok(Exit::Finished)
}
