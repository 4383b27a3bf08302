//! How batches are told apart in a file or a pipe.

use std::io::{self, BufRead, Read};

use anyhow::{Result, ensure};
use bytes::Bytes;
use rankcast_client::MAX_BATCH_BYTES;

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Framing {
    /// The whole input is one batch
    Whole,
    /// Each line that is not empty is a batch, without its line ending
    Lines,
    /// The input is cut into batches of --size bytes, and a last shorter one
    Chunks,
    /// Each batch follows its length, in four big-endian bytes
    Framed,
}

/// Cuts an input into batches, holding one at a time.
pub struct Batches<R> {
    input: R,
    framing: Framing,
    chunk: usize,
    /// How many lines, frames or chunks have been read.
    count: u64,
}

impl<R: BufRead> Batches<R> {
    pub fn new(input: R, framing: Framing, chunk: usize) -> Self {
        Self { input, framing, chunk, count: 0 }
    }

    pub fn input(&self) -> &R {
        &self.input
    }

    fn read(&mut self) -> Result<Option<Vec<u8>>> {
        loop {
            if self.input.fill_buf()?.is_empty() {
                ensure!(
                    self.framing != Framing::Whole || self.count > 0,
                    "it is empty, and a batch has at least 1 byte"
                );
                return Ok(None);
            }
            self.count += 1;
            let batch = match self.framing {
                Framing::Whole => self.whole()?,
                Framing::Lines => self.line()?,
                Framing::Chunks => self.up_to(self.chunk)?,
                Framing::Framed => self.frame()?,
            };
            if !batch.is_empty() {
                return Ok(Some(batch));
            }
        }
    }

    fn up_to(&mut self, size: usize) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::with_capacity(size);
        self.input.by_ref().take(size as u64).read_to_end(&mut bytes)?;
        Ok(bytes)
    }

    fn whole(&mut self) -> Result<Vec<u8>> {
        let mut batch = self.up_to(MAX_BATCH_BYTES + 1)?;
        ensure!(
            batch.len() <= MAX_BATCH_BYTES,
            "it is larger than a batch's {MAX_BATCH_BYTES} bytes; use `rankcast file send`, split it, or use --format chunks"
        );
        batch.shrink_to_fit();
        Ok(batch)
    }

    fn line(&mut self) -> Result<Vec<u8>> {
        // UTF-16 may have no NUL before a byte that looks like a line feed, so all that has come is searched first.
        let mut nul_in = None;
        if self.count == 1 {
            let ahead = self.input.fill_buf()?;
            let before = ahead.iter().position(|&byte| byte == 0).map(|nul| &ahead[..nul]);
            nul_in = before.map(|before| before.split(|&byte| byte == b'\n').count() as u64);
        }
        let mut line = Vec::new();
        let longest = BYTE_ORDER_MARK.len() + MAX_BATCH_BYTES + b"\r\n".len();
        self.input.by_ref().take(longest as u64).read_until(b'\n', &mut line)?;
        let is_all = line.pop_if(|&mut last| last == b'\n').is_none() && self.count == 1;
        line.pop_if(|&mut last| last == b'\r');
        ensure!(
            self.count > 1 || !matches!(line[..], [0xff, 0xfe, ..] | [0xfe, 0xff, ..]),
            "it is UTF-16, whose lines would be cut within a character; save it as UTF-8"
        );
        ensure!(
            nul_in.is_none() && !line.contains(&0),
            "line {} has a NUL, so it is not text; if it is UTF-16, save it as UTF-8",
            nul_in.unwrap_or(self.count)
        );
        ensure!(
            !(is_all && line.contains(&b'\r')),
            "its lines end with CR alone, and would go as one; save it with LF or CRLF, or use --format whole"
        );
        if self.count == 1 && line.starts_with(BYTE_ORDER_MARK) {
            line.drain(..BYTE_ORDER_MARK.len());
        }
        ensure!(
            line.len() <= MAX_BATCH_BYTES,
            "line {} is longer than a batch's {MAX_BATCH_BYTES} bytes",
            self.count
        );
        Ok(line)
    }

    fn frame(&mut self) -> Result<Vec<u8>> {
        let frame = self.count;
        let cut_short = || anyhow::anyhow!("it ends within frame {frame}");
        let size = u32::from_be_bytes(self.up_to(4)?.try_into().map_err(|_| cut_short())?) as usize;
        ensure!(
            (1..=MAX_BATCH_BYTES).contains(&size),
            "frame {frame} has the length {size}, and a batch holds 1 to {MAX_BATCH_BYTES} bytes"
        );
        Some(self.up_to(size)?).filter(|batch| batch.len() == size).ok_or_else(cut_short)
    }
}

impl<R: BufRead> Iterator for Batches<R> {
    type Item = Result<Bytes>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read().map(|batch| batch.map(Bytes::from)).transpose()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cut(input: &[u8], framing: Framing) -> Result<Vec<Bytes>, String> {
        Batches::new(input, framing, 2).collect::<Result<_>>().map_err(|error| error.to_string())
    }

    #[test]
    fn lines_read_the_same_however_they_were_saved() {
        for input in ["a\nb c\n", "a\nb c", "\u{feff}a\r\n\r\nb c\r\n", "\na\n\nb c\n\n"] {
            assert_eq!(cut(input.as_bytes(), Framing::Lines).unwrap(), ["a", "b c"], "{input:?}");
        }
    }

    #[test]
    fn lines_that_end_with_cr_alone_are_refused() {
        for input in ["a\rb".into(), "a\rb\r".into(), "open\r".repeat(MAX_BATCH_BYTES)] {
            assert!(cut(input.as_bytes(), Framing::Lines).unwrap_err().contains("CR alone"));
        }
        assert_eq!(cut(b"a\rb\nc\rd\r", Framing::Lines).unwrap(), ["a\rb", "c\rd"]);
    }

    #[test]
    fn other_framings_keep_every_byte() {
        assert_eq!(cut(b"a\r\n", Framing::Whole).unwrap(), ["a\r\n"]);
        assert_eq!(cut(b"a\r\nbc", Framing::Chunks).unwrap(), ["a\r", "\nb", "c"]);
        assert_eq!(cut(b"\0\0\0\x01a\0\0\0\x02\r\n", Framing::Framed).unwrap(), ["a", "\r\n"]);
    }

    #[test]
    fn the_size_limit_is_exact() {
        for framing in [Framing::Whole, Framing::Lines] {
            assert_eq!(cut(&[b'x'; MAX_BATCH_BYTES], framing).unwrap()[0].len(), MAX_BATCH_BYTES);
            assert!(cut(&[b'x'; MAX_BATCH_BYTES + 1], framing).unwrap_err().contains("49152"));
            assert!(cut(&[b'x'; 2 * MAX_BATCH_BYTES], framing).unwrap_err().contains("49152"));
        }
    }

    #[test]
    fn no_line_of_utf_16_is_sent_though_it_has_no_mark() {
        for text in
            ["breaker-7 open\r\n", "a", "\nopen", "\u{5f00}\u{5173}\nopen", "\u{5408}\u{4e0a}\u{95f8}\n"]
        {
            for bytes in [u16::to_le_bytes, u16::to_be_bytes] {
                let input: Vec<_> = text.encode_utf16().flat_map(bytes).collect();
                let first = Batches::new(&input[..], Framing::Lines, 2).next().unwrap();
                assert!(first.unwrap_err().to_string().contains("UTF-16"), "{text:?}");
            }
        }
        assert!(cut(b"a\nb\0c\n", Framing::Lines).unwrap_err().contains("line 2"));
    }

    #[test]
    fn bad_input_says_where() {
        assert!(cut(b"\xff\xfea\0\n\0b\0", Framing::Lines).unwrap_err().contains("UTF-16"));
        assert!(cut(b"", Framing::Whole).unwrap_err().contains("empty"));
        assert!(cut(b"\0\0\0\x01a\0\0", Framing::Framed).unwrap_err().contains("within frame 2"));
        assert!(cut(b"\0\0\0\x02a", Framing::Framed).unwrap_err().contains("within frame 1"));
        assert!(cut(b"\xff\xff\xff\xff", Framing::Framed).unwrap_err().contains("4294967295"));
    }
}
