//! Links the library that the packaged crate carries, or the one that is installed. If there is
//! neither, builds it from the repository.

use std::env;
use std::path::Path;
use std::process::Command;

fn main() {
    let here = env::var("CARGO_MANIFEST_DIR").unwrap();
    let out = env::var("OUT_DIR").unwrap();
    println!("cargo:rerun-if-env-changed=LIBRARY_PATH");
    let mut folder = format!("{here}/native");
    let probe = Command::new(env::var("RUSTC_LINKER").unwrap_or_else(|_| "cc".into()))
        .args(["-shared", "-L", &folder, "-lspanclock", "-o", "probe"])
        .current_dir(&out)
        .output()
        .expect("the linker can't be run");
    if !probe.status.success() {
        for input in ["src", "include", "cmake", "CMakeLists.txt"] {
            println!("cargo:rerun-if-changed={here}/../../{input}");
        }
        let built = Command::new(format!("{here}/../../packaging/build_library"))
            .arg(&out)
            .status()
            .expect("no libspanclock is installed, and this folder is outside its repository");
        assert!(built.success(), "libspanclock could not be built");
        folder = format!("{out}/whole");
    }
    let carried = format!("{here}/native/libspanclock.a");
    if Path::new(&carried).exists() {
        println!("cargo:rerun-if-changed={carried}");
    }
    if Path::new(&folder).join("libspanclock.a").exists() {
        println!("cargo:rustc-link-lib=static=spanclock"); // so that a `staticlib` holds it too
    }
    println!("cargo:rustc-link-search=native={folder}");
}
