fn main() {
    println!("cargo::rustc-link-arg-cdylib=-Wl,-soname,librankcast.so.0");
}
