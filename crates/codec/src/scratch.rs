//! Working memory that is kept between calls.

use rankcast_field::{BLOCK, Block, DEGREE, Rows};

/// Rows of one length, each aligned to a cache line. The memory grows to the largest use and stays.
#[derive(Clone, Default)]
pub struct Sheet {
    blocks: Vec<Block>,
    len: usize,
    stride: usize,
}

impl Sheet {
    /// Makes room for `count` rows of `len` bytes. They hold stale bytes until they are written.
    pub fn reshape(&mut self, count: usize, len: usize) {
        (self.len, self.stride) = (len, len.next_multiple_of(BLOCK));
        // The extra block is the slack that `Engine::columns` reads past the last row.
        let blocks = count * self.stride / BLOCK + 1;
        if self.blocks.len() < blocks {
            self.blocks.resize(blocks, Block::ZERO);
        }
    }

    #[inline]
    pub fn row(&self, index: usize) -> &[u8] {
        &self.onward(index)[..self.len]
    }

    /// A row and all that follows it.
    #[inline]
    pub fn onward(&self, index: usize) -> &[u8] {
        &Block::bytes(&self.blocks)[index * self.stride..]
    }

    #[inline]
    pub fn row_mut(&mut self, index: usize) -> &mut [u8] {
        &mut Block::bytes_mut(&mut self.blocks)[index * self.stride..][..self.len]
    }

    /// The first `count` rows, as the output of a product.
    pub fn output(&mut self, count: usize) -> Rows<'_> {
        self.output_from(0, count)
    }

    /// `count` rows from `first` on, as the output of a product.
    pub fn output_from(&mut self, first: usize, count: usize) -> Rows<'_> {
        Rows::new(
            &mut Block::bytes_mut(&mut self.blocks)[first * self.stride..],
            count,
            self.len,
            self.stride,
        )
    }

    /// The first `count` rows, as the input of a product.
    #[inline]
    pub fn input(&self, count: usize) -> List<'_> {
        (0..count).map(|index| self.row(index)).collect()
    }
}

/// At most `N` rows, listed on the stack.
pub struct List<'a, const N: usize = DEGREE> {
    rows: [&'a [u8]; N],
    count: usize,
}

impl<'a, const N: usize> List<'a, N> {
    #[inline]
    pub fn new() -> Self {
        Self { rows: [&[]; N], count: 0 }
    }

    #[inline]
    pub fn clear(&mut self) {
        self.count = 0;
    }

    #[inline]
    pub fn push(&mut self, row: &'a [u8]) {
        self.rows[self.count] = row;
        self.count += 1;
    }
}

impl<'a> FromIterator<&'a [u8]> for List<'a> {
    #[inline]
    fn from_iter<I: IntoIterator<Item = &'a [u8]>>(rows: I) -> Self {
        let mut list = Self::new();
        rows.into_iter().for_each(|row| list.push(row));
        list
    }
}

impl<'a, const N: usize> std::ops::Deref for List<'a, N> {
    type Target = [&'a [u8]];

    fn deref(&self) -> &Self::Target {
        &self.rows[..self.count]
    }
}
