//! The `walbroker` binary under another name, because Cargo builds only the binaries of a test's
//! own package.

fn main() -> std::process::ExitCode {
    walbroker::run_main()
}
