use std::env::var;
use std::process::Command;

fn main() {
    println!("cargo::rerun-if-changed=preload/shift.rs");
    let variable = |name| var(name).expect("cargo sets it");
    let status = Command::new(variable("RUSTC"))
        .args([
            "preload/shift.rs",
            "--edition=2024",
            "--crate-type=cdylib",
            "-O",
            "-Cpanic=abort",
            "-Cstrip=symbols",
        ])
        .args(["--target", &variable("TARGET"), "-o", &format!("{}/shift.so", variable("OUT_DIR"))])
        .status();
    assert!(status.is_ok_and(|status| status.success()), "could not compile preload/shift.rs");
}
