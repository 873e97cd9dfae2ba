//! The `walbroker` binary.

fn main() -> std::process::ExitCode {
    walbroker::run_main()
}
