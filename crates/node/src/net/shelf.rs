//! The buffers that sockets are read into.
//!
//! A large read is not copied: its buffer is lent to the frames that are opened in it, and then comes
//! back. A busy node stocks up at its start, because a page that is new to the process costs more than
//! decoding it does, so a node that fell behind into new memory would only fall further.

use std::{
    mem,
    ops::{Deref, DerefMut},
    sync::{Arc, Mutex},
};

use rankcast_driver::{Buffer, Read};

use super::READ_BYTES;
use crate::shared::lock;

/// A shorter read is copied, so that no read holds more than twice its length.
const LEAST_LENT: usize = READ_BYTES / 2;
/// So many buffers are kept even by a node that does not stock up.
const LEAST_KEPT: usize = 16;

/// Buffers that are not in use. The one that came back last, and is likeliest to be in a cache, goes first.
struct Stock {
    buffers: Mutex<Vec<Box<[u8]>>>,
    most: usize,
}

pub(super) struct Shelf {
    /// Where the next read goes.
    pub(super) buffer: Box<[u8]>,
    stock: Arc<Stock>,
}

struct Loan {
    buffer: Box<[u8]>,
    len: usize,
    stock: Arc<Stock>,
}

impl Shelf {
    pub(super) fn new(stocked_bytes: usize) -> Self {
        // Zeros would leave the pages untouched.
        let buffers = vec![Box::from(vec![1; READ_BYTES]); stocked_bytes / READ_BYTES];
        let stock = Arc::new(Stock { most: buffers.len().max(LEAST_KEPT), buffers: Mutex::new(buffers) });
        Self { buffer: stock.take(), stock }
    }

    /// Gives up the first `len` bytes of the buffer.
    pub(super) fn take(&mut self, len: usize) -> Read {
        if len < LEAST_LENT {
            return Read::copy(&self.buffer[..len]);
        }
        let buffer = mem::replace(&mut self.buffer, self.stock.take());
        Read {
            bytes: Buffer::Lent(Box::new(Loan { buffer, len, stock: Arc::clone(&self.stock) })),
            held: READ_BYTES,
        }
    }
}

impl Stock {
    fn take(&self) -> Box<[u8]> {
        let kept = lock(&self.buffers).pop();
        kept.unwrap_or_else(|| vec![0; READ_BYTES].into())
    }
}

impl Deref for Loan {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.buffer[..self.len]
    }
}

impl DerefMut for Loan {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.buffer[..self.len]
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        let mut buffers = lock(&self.stock.buffers);
        if buffers.len() < self.stock.most {
            buffers.push(mem::take(&mut self.buffer));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_read_borrows_its_buffer_and_a_short_one_does_not() {
        let mut shelf = Shelf::new(0);
        let first = shelf.buffer.as_ptr();
        assert_ne!(shelf.take(100).bytes.as_ptr(), first);
        let lent = shelf.take(LEAST_LENT);
        assert_eq!((lent.bytes.as_ptr(), lent.bytes.len(), lent.held), (first, LEAST_LENT, READ_BYTES));
        drop(lent);
        let reads: Vec<_> = (0..2 * LEAST_KEPT).map(|_| shelf.take(READ_BYTES)).collect();
        assert_eq!(reads[1].bytes.as_ptr(), first);
        drop(reads);
        assert_eq!(lock(&shelf.stock.buffers).len(), LEAST_KEPT);
    }
}
