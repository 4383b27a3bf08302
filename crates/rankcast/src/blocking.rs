//! Standard input and output that wait, even if a program that shares them has made them non-blocking.

use std::{
    io::{self, Read, Write},
    os::fd::AsFd,
};

use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// Which of the `wanted` events hold now, with those that show that the other end has gone.
pub fn events(file: impl AsFd, wanted: PollFlags) -> io::Result<PollFlags> {
    await_events(file, wanted, Some(&Timespec::default()))
}

/// The same, once there are any or the `timeout` has passed.
pub fn await_events(file: impl AsFd, wanted: PollFlags, timeout: Option<&Timespec>) -> io::Result<PollFlags> {
    let mut look = [PollFd::new(&file, wanted)];
    rustix::io::retry_on_intr(|| poll(&mut look, timeout))?;
    Ok(look[0].revents())
}

/// It leaves the flag alone, since that program relies on it.
pub struct Blocking<T>(pub T);

impl<T: AsFd> Blocking<T> {
    fn retry<R>(&mut self, ready: PollFlags, mut call: impl FnMut(&mut T) -> io::Result<R>) -> io::Result<R> {
        loop {
            match call(&mut self.0) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    await_events(&self.0, ready, None)?;
                }
                result => return result,
            }
        }
    }
}

impl<T: AsFd + Read> Read for Blocking<T> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.retry(PollFlags::IN, |input| input.read(buffer))
    }
}

impl<T: AsFd + Write> Write for Blocking<T> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.retry(PollFlags::OUT, |output| output.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.retry(PollFlags::OUT, Write::flush)
    }
}
