//! Compiles the fault injection library, which the harness embeds and preloads into its children.

use std::env;
use std::error::Error;
use std::process::Command;

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed=preload");
    let status = Command::new(env::var("RUSTC")?)
        .args([
            "preload/lib.rs",
            "--crate-name=fault_injection",
            "--crate-type=cdylib",
            "--edition=2024",
        ])
        .args(["-Copt-level=2", "-Cpanic=abort", "-Cstrip=symbols"])
        .args([
            "--target",
            &env::var("TARGET")?,
            "--out-dir",
            &env::var("OUT_DIR")?,
        ])
        .args(env::var("RUSTC_LINKER").map(|linker| format!("-Clinker={linker}")))
        .status()?;
    if !status.success() {
        return Err(format!("rustc failed on preload/lib.rs: {status}").into());
    }
    Ok(())
}
