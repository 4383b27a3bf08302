//! Has the linker put the code that nodes run together, apart from the rest, which they then never load.

use std::env;

fn main() {
    println!("cargo::rerun-if-changed=code-order.ld");
    let var = |name| env::var(name).unwrap_or_default();
    // Not every linker that one might choose reads such a script.
    let usual_linker = var("RUSTC_LINKER").is_empty() && !var("CARGO_ENCODED_RUSTFLAGS").contains("link");
    if usual_linker && var("PROFILE") == "release" && var("TARGET") == "x86_64-unknown-linux-gnu" {
        println!("cargo::rustc-link-arg-bins=-T{}/code-order.ld", var("CARGO_MANIFEST_DIR"));
    }
}
