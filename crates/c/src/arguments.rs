//! What C passes in. Each function needs its pointers to be null, or valid for as long as its result is used.

use std::ffi::{CStr, c_char, c_void};

use bytes::Bytes;
use rankcast_client::{Endpoint, Tls};

use crate::status::{Failure, refused};

/// A node to talk to.
#[repr(C)]
pub struct RankcastNode {
    /// Its folder, or "tls://HOST:PORT".
    pub address: *const c_char,
    /// For TLS, three PEM files: the authority, and this client's certificate and key.
    pub ca: *const c_char,
    pub cert: *const c_char,
    pub cert_key: *const c_char,
}

pub fn given<T>(name: &str, argument: Option<T>) -> Result<T, Failure> {
    argument.ok_or_else(|| refused(format!("`{name}` is NULL")))
}

pub unsafe fn text<'a>(text: *const c_char) -> Result<Option<&'a str>, Failure> {
    // SAFETY: it is not null, so it is a valid string.
    (!text.is_null()).then(|| unsafe { CStr::from_ptr(text) }.to_str().map_err(refused)).transpose()
}

unsafe fn slice<'a, T>(name: &str, first: *const T, count: usize) -> Result<&'a [T], Failure> {
    if count == 0 {
        return Ok(&[]);
    }
    // SAFETY: it is not null, so it is valid for that many.
    given(name, (!first.is_null()).then(|| unsafe { std::slice::from_raw_parts(first, count) }))
}

pub unsafe fn copy(data: *const c_void, size: usize) -> Result<Bytes, Failure> {
    // SAFETY: as for this function.
    unsafe { slice("data", data.cast(), size) }.map(Bytes::copy_from_slice)
}

pub unsafe fn endpoints(nodes: *const RankcastNode, count: usize) -> Result<Vec<Endpoint>, Failure> {
    let endpoint = |node: &RankcastNode| {
        // SAFETY: as for this function.
        let field = |name, field| given(name, unsafe { text(field) }?);
        let address = field("address", node.address)?;
        let Some(remote) = address.strip_prefix("tls://") else { return Ok(Endpoint::local(address)) };
        let tls = Tls::from_files(
            field("ca", node.ca)?,
            field("cert", node.cert)?,
            field("cert_key", node.cert_key)?,
        );
        Ok(Endpoint::Remote(remote.into(), tls.map_err(refused)?))
    };
    // SAFETY: as for this function.
    unsafe { slice("nodes", nodes, count) }?.iter().map(endpoint).collect()
}
