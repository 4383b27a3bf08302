//! An input that knows how long its bytes have waited.
//!
//! What lies in a pipe ages while the publisher is pushed back or fails over, and a pipe keeps no times. So a
//! thread looks at how much has been written, and a byte counts as written at the last look that did not find it.

use std::{
    collections::VecDeque,
    fs::File,
    io::{self, IsTerminal, Read},
    os::unix::fs::{FileTypeExt, MetadataExt},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    thread,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use nix::sys::socket::{getsockopt, sockopt::PeerCredentials};
use rankcast_client::clock;
use rustix::event::PollFlags;

/// The time between looks, which is the most that they add to an age.
const LOOK: Duration = Duration::from_millis(10);

/// The kind of file system that Linux gives unnamed pipes.
const PIPEFS_MAGIC: rustix::fs::FsWord = 0x5049_5045;

/// A file, a pipe or a terminal.
pub struct Input {
    shared: Arc<Shared>,
    /// A regular file was all there from the start, and is not looked at.
    is_watched: bool,
}

struct Shared {
    file: File,
    progress: Mutex<Progress>,
}

struct Progress {
    read: u64,
    /// No more than so many bytes had been written by each of these times. It is never empty.
    looks: VecDeque<(u64, Duration)>,
}

impl Input {
    /// What `file` already holds counts as written at `began`, or as early as it may have been.
    pub fn new(file: File, began: Duration) -> io::Result<Self> {
        let looks = earlier_looks(&file)?.into_iter().map(|(written, at)| (written, at.min(began))).collect();
        Self::after_looks(file, looks)
    }

    /// What `file` already holds counts as written at `began`, on the caller's word.
    pub fn fresh(file: File, began: Duration) -> io::Result<Self> {
        Self::after_looks(file, [(0, began)].into())
    }

    fn after_looks(file: File, looks: VecDeque<(u64, Duration)>) -> io::Result<Self> {
        let is_watched = !file.metadata()?.is_file();
        let progress = Mutex::new(Progress { read: 0, looks });
        let shared = Arc::new(Shared { file, progress });
        if is_watched {
            shared.look();
            let shared = Arc::downgrade(&shared);
            thread::spawn(move || {
                while shared.upgrade().map(|shared| shared.look()).is_some() {
                    thread::sleep(LOOK);
                }
            });
        }
        Ok(Self { shared, is_watched })
    }

    /// The earliest that the last byte to be used was written, if `unused` more have been read since.
    pub fn written(&self, unused: usize) -> Duration {
        let mut progress = self.shared.lock();
        let used = progress.read - unused as u64;
        while progress.looks.get(1).is_some_and(|&(written, _)| written < used) {
            progress.looks.pop_front();
        }
        progress.looks[0].1
    }
}

/// What looks would have found before this command began, at the worst. The kernel keeps no time for each byte.
fn earlier_looks(file: &File) -> io::Result<Vec<(u64, Duration)>> {
    let metadata = file.metadata()?;
    let (read, written) = (metadata.accessed()?, metadata.modified()?);
    let ago = |age: Option<Duration>| clock::now().saturating_sub(age.unwrap_or(Duration::MAX));
    // If a time is still to come, the wall clock has gone back, and the bytes may be of any age.
    let at = |time: SystemTime| ago(time.elapsed().ok());
    Ok(if file.is_terminal() {
        // When it was opened. Its other times move with every line that it shows.
        let opened = Duration::new(metadata.ctime().try_into().unwrap_or(0), metadata.ctime_nsec() as u32);
        vec![(0, at(UNIX_EPOCH + opened))]
    } else if rustix::fs::fstatfs(file)?.f_type == PIPEFS_MAGIC {
        // When it was made, or last read if the kernel notes that.
        vec![(0, at(read.min(written)))]
    } else if metadata.file_type().is_fifo() {
        // A named pipe's last write dates only its last byte, and some file systems never note one.
        let made = at(metadata.created().unwrap_or(UNIX_EPOCH));
        vec![(0, made), (rustix::io::ioctl_fionread(file)?.saturating_sub(1), at(written).max(made))]
    } else if metadata.file_type().is_socket() {
        vec![(0, ago(peers_age(file)))]
    } else {
        vec![(0, Duration::MAX)]
    })
}

/// A socket has no times, but is no older than the process at its other end.
fn peers_age(socket: &File) -> Option<Duration> {
    let peer = getsockopt(socket, PeerCredentials).ok()?.pid();
    let stat = std::fs::read_to_string(format!("/proc/{peer}/stat")).ok()?;
    // The start is the 22nd field, in ticks since the boot. The second is a name, which may hold anything.
    let ticks: u64 = stat.rsplit_once(") ")?.1.split(' ').nth(19)?.parse().ok()?;
    clock::boot_time()
        .checked_sub(Duration::from_millis(1000 * ticks / rustix::param::clock_ticks_per_second()))
}

impl Shared {
    fn look(&self) {
        let (now, mut progress) = (clock::now(), self.lock());
        // A device that cannot say makes its bytes as they are read.
        let written = progress.read + rustix::io::ioctl_fionread(&self.file).unwrap_or(0);
        progress.looks.pop_back_if(|&mut (before, _)| before == written);
        progress.looks.push_back((written, now));
    }

    fn lock(&self) -> MutexGuard<'_, Progress> {
        self.progress.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Read for Input {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        // A look must not miss bytes that have left the pipe and are not yet counted, nor wait for a read.
        // This also waits for the first writer of a named pipe.
        if self.is_watched {
            crate::blocking::await_events(&self.shared.file, PollFlags::IN, None)?;
        }
        let mut progress = self.shared.lock();
        let len = (&self.shared.file).read(buffer)?;
        progress.read += len as u64;
        Ok(len)
    }
}

#[cfg(test)]
mod tests {
    use std::{io::Write, os::fd::OwnedFd};

    use super::*;

    #[test]
    fn bytes_age_in_a_pipe_and_those_behind_them_do_not() {
        let (reader, mut writer) = io::pipe().unwrap();
        let mut input = Input::new(OwnedFd::from(reader).into(), clock::now()).unwrap();
        writer.write_all(b"old").unwrap();
        let between = clock::now();
        input.shared.look();
        writer.write_all(b"new").unwrap();
        input.read_exact(&mut [0; 6]).unwrap();
        assert!(input.written(3) <= between && between <= input.written(0));
    }

    /// Whether a byte that was written before the command began counts as that old.
    fn ages_before_the_start(reader: File, mut writer: impl Write) -> bool {
        const WAIT: Duration = Duration::from_millis(200);
        writer.write_all(b"x").unwrap();
        thread::sleep(WAIT);
        let began = clock::now();
        let mut input = Input::new(reader, began).unwrap();
        input.read_exact(&mut [0]).unwrap();
        input.written(0) + WAIT / 2 < began
    }

    #[test]
    fn bytes_that_lay_in_a_pipe_at_the_start_have_aged() {
        let (reader, writer) = io::pipe().unwrap();
        assert!(ages_before_the_start(OwnedFd::from(reader).into(), writer));
    }

    #[test]
    fn the_last_bytes_that_lay_in_a_named_pipe_have_aged() {
        // An overlay file system notes no write.
        let folder = tempfile::tempdir_in("/dev/shm").unwrap();
        let path = folder.path().join("held");
        rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU).unwrap();
        let held = File::options().read(true).write(true).open(path).unwrap();
        thread::sleep(2 * LOOK);
        assert!(ages_before_the_start(held.try_clone().unwrap(), held));
    }

    #[test]
    fn bytes_that_lay_in_a_terminal_have_aged() {
        // It echoes what it is given.
        let screen = File::options().read(true).write(true).open("/dev/ptmx").unwrap();
        assert!(ages_before_the_start(screen.try_clone().unwrap(), screen));
    }

    #[test]
    fn bytes_that_lay_in_a_socket_have_aged() {
        let (reader, writer) = std::os::unix::net::UnixStream::pair().unwrap();
        let reader = File::from(OwnedFd::from(reader));
        assert!(peers_age(&reader).is_some_and(|age| age < Duration::from_secs(3600)));
        assert!(ages_before_the_start(reader, writer));
    }

    /// A socket's bytes may have been written just now, or when its writer started. Only the caller knows which.
    #[test]
    fn bytes_that_were_just_put_in_a_new_socket_are_fresh_only_on_the_callers_word() {
        thread::sleep(10 * LOOK);
        let [unsure, told] = [Input::new, Input::fresh].map(|open| {
            let (reader, mut writer) = std::os::unix::net::UnixStream::pair().unwrap();
            writer.write_all(b"x").unwrap();
            let began = clock::now();
            let mut input = open(OwnedFd::from(reader).into(), began).unwrap();
            input.read_exact(&mut [0]).unwrap();
            began - input.written(0)
        });
        assert!(unsure >= 5 * LOOK && told.is_zero(), "{unsure:?}, {told:?}");
    }

    #[test]
    fn bytes_that_lay_in_a_tcp_socket_have_aged() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let writer = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        assert!(ages_before_the_start(OwnedFd::from(listener.accept().unwrap().0).into(), writer));
    }

    #[test]
    fn a_later_write_to_a_named_pipe_makes_no_earlier_byte_young() {
        let folder = tempfile::tempdir_in("/dev/shm").unwrap();
        let path = folder.path().join("held");
        rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU).unwrap();
        let mut held = File::options().read(true).write(true).open(path).unwrap();
        held.write_all(b"old").unwrap();
        thread::sleep(10 * LOOK);
        let between = clock::now();
        thread::sleep(10 * LOOK);
        held.write_all(b"new").unwrap();
        let mut input = Input::new(held, clock::now()).unwrap();
        input.read_exact(&mut [0; 6]).unwrap();
        assert!(input.written(3) < between);
    }

    /// Longer than a busy machine holds a test up, and shorter than it has run.
    const LAIN: Duration = Duration::from_secs(20);

    /// How old a byte counts that has lain in a pipe for [`LAIN`], if the wall clock has since gone back by `step`.
    fn age_after_a_step_back(step: Duration) -> Duration {
        let (reader, mut writer) = io::pipe().unwrap();
        let reader = File::from(OwnedFd::from(reader));
        writer.write_all(b"x").unwrap();
        let made = SystemTime::now() - LAIN + step;
        reader.set_times(std::fs::FileTimes::new().set_accessed(made).set_modified(made)).unwrap();
        let mut input = Input::new(reader, clock::now()).unwrap();
        input.read_exact(&mut [0]).unwrap();
        clock::now() - input.written(0)
    }

    #[test]
    fn a_pipe_whose_times_lie_ahead_is_of_any_age() {
        assert!(age_after_a_step_back(Duration::ZERO) > LAIN * 9 / 10);
        assert!(age_after_a_step_back(LAIN * 10) > LAIN * 9 / 10);
    }

    /// The pipe's times are then those of a younger one, so the step hides that much of the wait.
    #[test]
    fn a_step_back_hides_no_more_than_itself_and_nothing_since_the_start() {
        assert!(age_after_a_step_back(LAIN / 2) > LAIN * 4 / 10);

        let began = clock::now();
        thread::sleep(10 * LOOK);
        let (reader, mut writer) = io::pipe().unwrap();
        writer.write_all(b"x").unwrap();
        let mut input = Input::new(OwnedFd::from(reader).into(), began).unwrap();
        input.read_exact(&mut [0]).unwrap();
        assert!(input.written(0) <= began);
    }

    #[test]
    fn an_old_pipe_that_is_empty_at_the_start_ages_nothing() {
        let (reader, mut writer) = io::pipe().unwrap();
        thread::sleep(2 * LOOK);
        let began = clock::now();
        let mut input = Input::new(OwnedFd::from(reader).into(), began).unwrap();
        writer.write_all(b"x").unwrap();
        input.read_exact(&mut [0]).unwrap();
        assert!(input.written(0) >= began);
    }
}
