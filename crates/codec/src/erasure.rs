//! A plain systematic erasure code over K, for a few short chunks. It corrects no errors.
//!
//! Chunks 0 to k − 1 are the data, and those from k to 255 are parity, from a Cauchy matrix. Any k different
//! chunks give back the data.
//!
//! ```
//! use rankcast_codec::erasure;
//!
//! let mut parity = [0; 6];
//! erasure::encode(&[b"abc", b"def"], &mut parity);
//! let mut data = [0; 6];
//! erasure::decode(2, &[(3, &parity[3..]), (1, b"def")], &mut data)?;
//! assert_eq!(&data, b"abcdef");
//! # Ok::<(), erasure::Error>(())
//! ```

use rankcast_field::{BLOCK, Block, Engine, Matrix, Rows, scalar};

/// The most data chunks.
pub const MAX_DATA: usize = BLOCK;
/// The most chunks, data and parity together.
pub const MAX_CHUNKS: usize = 256;

/// Why chunks could not be decoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Too few different chunks.
    #[error("fewer than k different chunks: wait for more")]
    TooFew,
    /// The numbers do not fit together.
    #[error("k must be from 1 to {MAX_DATA}, each index under {MAX_CHUNKS}, and the output k chunks long")]
    Malformed,
}

/// The weights of the k data chunks in chunk `index`.
fn weights(k: usize, index: usize) -> Block {
    if index < k {
        return Block::unit(index);
    }
    let mut row = Block::ZERO;
    (0..k).for_each(|j| row[j] = scalar::inverse((index ^ j) as u8));
    row
}

/// Fills `parity` with chunks k, k + 1, … back to back, where k is `data.len()`.
///
/// # Panics
/// If the chunks are empty or differ in length, `parity` is not a whole number of them, or a count is over
/// its limit.
pub fn encode(data: &[&[u8]], parity: &mut [u8]) {
    encode_spaced(data, parity, data.first().map_or(0, |chunk| chunk.len()));
}

/// [`encode`], with a chunk starting every `stride` bytes of `parity`, which ends with the last. The bytes between
/// them are left alone.
pub fn encode_spaced(data: &[&[u8]], parity: &mut [u8], stride: usize) {
    let (k, len) = (data.len(), data.first().map_or(0, |chunk| chunk.len()));
    assert!(len > 0 && data.iter().all(|chunk| chunk.len() == len), "chunks must have one length, above 0");
    let count = parity.len().div_ceil(stride);
    let is_whole = count * stride + len == parity.len() + stride;
    assert!(is_whole && k <= MAX_DATA && k + count <= MAX_CHUNKS, "bad number of chunks");
    let rows: Vec<_> = (k..k + count).map(|index| weights(k, index)).collect();
    Engine::best().product(Matrix::of_blocks(&rows), data, Rows::new(parity, count, len, stride));
}

/// Writes the `k` data chunks back to back in `data`, from chunks and their indices in any order.
/// Of several chunks with one index, the first counts. No input makes it panic.
pub fn decode(k: usize, chunks: &[(usize, &[u8])], data: &mut [u8]) -> Result<(), Error> {
    let fits = |&(index, chunk): &(usize, &[u8])| index < MAX_CHUNKS && chunk.len() * k == data.len();
    if !(1..=MAX_DATA).contains(&k) || !chunks.iter().all(fits) {
        return Err(Error::Malformed);
    }
    let (inverse, inputs) = solve(k, chunks)?;
    let len = data.len() / k;
    Engine::best().product(Matrix::of_blocks(&inverse), &inputs, Rows::new(data, k, len, len));
    Ok(())
}

/// Adds the data to `data`, from exactly k chunks sorted by their indices. It computes only the chunks
/// that are missing, which suits long chunks with few losses. No input makes it panic.
pub fn append_data(chunks: &[(usize, &[u8])], data: &mut Vec<u8>) -> Result<(), Error> {
    let (k, len) = (chunks.len(), chunks.first().map_or(0, |(_, chunk)| chunk.len()));
    let fits = |&(index, chunk): &(usize, &[u8])| index < MAX_CHUNKS && chunk.len() == len;
    if k > MAX_DATA || len == 0 || !chunks.iter().all(fits) {
        return Err(Error::Malformed);
    }
    let whole = chunks.iter().enumerate().all(|(place, &(index, _))| place == index);
    let (inverse, inputs) = if whole { Default::default() } else { solve(k, chunks)? };
    let mut given = chunks.iter().peekable();
    for wanted in 0..k {
        let start = data.len();
        if let Some((_, chunk)) = given.next_if(|&&(index, _)| index == wanted) {
            data.extend_from_slice(chunk);
        } else {
            data.resize(start + len, 0);
            let row = Matrix::of_blocks(&inverse[wanted..=wanted]);
            Engine::best().product(row, &inputs, Rows::new(&mut data[start..], 1, len, len));
        }
    }
    Ok(())
}

/// Picks k different chunks, and gives each data chunk's weights over them.
fn solve<'a>(k: usize, chunks: &[(usize, &'a [u8])]) -> Result<(Vec<Block>, Vec<&'a [u8]>), Error> {
    let mut seen = [false; MAX_CHUNKS];
    let fresh = chunks.iter().filter(|(index, _)| !std::mem::replace(&mut seen[*index], true));
    let (mut rows, chunks): (Vec<_>, Vec<_>) =
        fresh.take(k).map(|&(index, chunk)| (weights(k, index), chunk)).unzip();
    let pivots = Engine::best().exchange(&mut rows, &mut Vec::new());
    let solved = (0..k).map(|column| pivots.row(column).map(|row| (rows[row], chunks[row])));
    solved.collect::<Option<_>>().ok_or(Error::TooFew)
}
