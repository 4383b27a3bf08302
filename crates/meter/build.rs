//! Has the linker send the program's copies through `src/memory.rs`.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-link-arg-bins=-Wl,--wrap=memcpy,--wrap=memmove,--wrap=memset");
}
