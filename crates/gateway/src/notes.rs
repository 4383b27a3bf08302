//! What an RTU's gateway leaves to its successor: the commands that the RTU may still answer.
//!
//! The notes are a file in memory, so no disk holds a command up, and they last until the machine boots. A command is noted
//! before the RTU is given it, and struck out once it is answered or given up. A successor that cannot show that it has the last
//! gateway's notes is *blind*: it doubts every answer for as long as one of that gateway's may come, unless it is the
//! [first](crate::first).

use std::{
    collections::HashMap,
    fs::{self, File},
    io::{self, Read},
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use rustix::{fs::OFlags, process::geteuid};
use tracing::warn;

use crate::{
    asdu::Asdu,
    message::{NEVER, Ticket},
};

const FOLDER: &str = "/dev/shm";
/// The file is a head and then slots, each of this size. None crosses a page, so a kill leaves none half written.
const SLOT_BYTES: usize = 64;
/// The head holds these, in order: whether the notes are whole, the holder, the two times that it [`Inherited`], and the clock's
/// identity. A slot holds the time until which its command may be answered, and then the command, unless that is struck out.
const WHOLE: [u8; 8] = *b"iec104/1";
const HOLDER_AT: u64 = 8;
const TIMES_AT: u64 = 16;
const LENGTH_AT: u64 = 8;

/// What a gateway knows of those before it. Its times are on [`rankcast_client::clock::now`].
pub struct Inherited {
    /// Each command that may yet be answered, and until when.
    pub unanswered: Vec<(Ticket, Asdu, Duration)>,
    /// Until this time, any answer may be for a command that this gateway knows nothing of.
    pub blind_until: Option<Duration>,
    /// They gave the RTU no command after this time.
    pub last_given: Duration,
}

/// A gateway's own notes.
pub struct Notes {
    /// None once they cannot be kept, which leaves the successor blind.
    file: Option<File>,
    slots: HashMap<Ticket, usize>,
    free: Vec<usize>,
}

/// Where this user's gateways for a receiver keep their notes.
pub fn path(deployment: &str, receiver: &str) -> PathBuf {
    let name = blake3::hash(format!("{deployment}/{}", receiver.to_lowercase()).as_bytes()).to_hex();
    Path::new(FOLDER).join(format!("rankcast-iec104-{}-{}", geteuid().as_raw(), &name[..16]))
}

impl Notes {
    /// Takes the notes over, so that a predecessor that still runs gives no further command. `holder` is this gateway's
    /// instance as a consumer, and `last_holder` the one that the receiver knew before it, if any.
    pub fn take_over(
        path: &Path,
        holder: u64,
        last_holder: Option<u64>,
        now: Duration,
    ) -> Result<(Self, Inherited)> {
        let found = seize(path);
        let (blind_until, last_given) = match found.as_deref().ok().and_then(read_head) {
            Some((its, times)) if last_holder.is_none_or(|last| last == its) => times,
            _ => (now + NEVER, now),
        };
        let mut inherited = Inherited {
            unanswered: Vec::new(),
            blind_until: Some(blind_until).filter(|&it| now < it),
            last_given,
        };
        let slots = found.as_deref().unwrap_or_default().chunks_exact(SLOT_BYTES).skip(1);
        for (until, command) in slots.filter_map(read_slot) {
            let until = until.min(now + NEVER);
            inherited.last_given = inherited.last_given.max(until.saturating_sub(NEVER));
            if let Some(command) = command.filter(|_| now < until) {
                inherited.unanswered.push((Ticket::draw(0)?, command, until));
            }
        }
        inherited.unanswered.sort_by_key(|&(_, _, until)| until);

        let created = File::options().read(true).write(true).create_new(true).mode(0o600).open(path);
        let file = created.inspect_err(|why| warn_of_loss(&format!("{}: {why}", path.display()))).ok();
        let mut notes = Self { file, slots: HashMap::new(), free: Vec::new() };
        for (ticket, command, until) in &inherited.unanswered {
            notes.fill_slot(*ticket, command, *until)?;
        }
        notes.write(
            0,
            &[
                &WHOLE[..],
                &holder.to_le_bytes(),
                &time_bytes(blind_until),
                &time_bytes(inherited.last_given),
                &clock_identity(),
            ]
            .concat(),
        )?;
        Ok((notes, inherited))
    }

    /// The gateway goes on as another instance of its consumer.
    pub fn set_holder(&mut self, holder: u64) -> Result<()> {
        self.write(HOLDER_AT, &holder.to_le_bytes())
    }

    /// No earlier gateway has given a command, so successors are not blind either.
    pub fn set_first(&mut self) -> Result<()> {
        self.write(TIMES_AT, &[time_bytes(Duration::ZERO); 2].concat())
    }

    /// Notes a command that the RTU may answer `until` then. After an error, the RTU must not be given it.
    pub fn note(&mut self, ticket: Ticket, command: &Asdu, until: Duration) -> Result<()> {
        self.fill_slot(ticket, command, until)?;
        // A successor marks the head and then reads. So it has this note, or its mark shows here.
        let mut mark = WHOLE;
        self.file.iter().try_for_each(|file| file.read_exact_at(&mut mark, 0))?;
        ensure!(mark == WHOLE, "another gateway has taken over this receiver's RTU");
        Ok(())
    }

    /// No answer to this command is expected any more.
    pub fn strike(&mut self, ticket: Ticket) -> Result<()> {
        let Some(slot) = self.slots.remove(&ticket) else { return Ok(()) };
        self.free.push(slot);
        self.write((slot * SLOT_BYTES) as u64 + LENGTH_AT, &[0])
    }

    fn fill_slot(&mut self, ticket: Ticket, command: &Asdu, until: Duration) -> Result<()> {
        let slot = self.free.pop().unwrap_or(1 + self.slots.len());
        self.slots.insert(ticket, slot);
        let mut bytes = [&time_bytes(until)[..], &[command.bytes().len() as u8], command.bytes()].concat();
        assert!(bytes.len() <= SLOT_BYTES, "only commands are noted");
        bytes.resize(SLOT_BYTES, 0);
        self.write((slot * SLOT_BYTES) as u64, &bytes)
    }

    fn write(&mut self, at: u64, bytes: &[u8]) -> Result<()> {
        if let Some(Err(why)) = self.file.as_ref().map(|file| file.write_all_at(bytes, at)) {
            warn_of_loss(&why.to_string());
            let emptied = self.file.take().map_or(Ok(()), |file| file.set_len(0));
            emptied.context("the notes of open commands can be neither written nor emptied")?;
        }
        Ok(())
    }
}

fn warn_of_loss(why: &str) {
    warn!("cannot keep notes in {FOLDER}, so after a restart no command is confirmed for {NEVER:?}: {why}");
}

/// Marks a predecessor's notes as no longer whole, removes them, and returns what they held.
fn seize(path: &Path) -> io::Result<Vec<u8>> {
    // Every user may make files there.
    let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits() as i32;
    let mut file = File::options().read(true).write(true).custom_flags(flags).open(path)?;
    if file.metadata()?.uid() != geteuid().as_raw() {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    fs::remove_file(path)?;
    let mut bytes = vec![0; WHOLE.len()];
    file.read_exact(&mut bytes)?;
    file.write_all_at(&[0; WHOLE.len()], 0)?;
    file.read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// The holder of whole notes from this boot, and the two times that it inherited.
fn read_head(bytes: &[u8]) -> Option<(u64, (Duration, Duration))> {
    let (holder, rest) = bytes.strip_prefix(&WHOLE)?.split_first_chunk()?;
    let (blind_until, rest) = rest.split_first_chunk()?;
    let (last_given, rest) = rest.split_first_chunk()?;
    let times = (read_time(*blind_until), read_time(*last_given));
    rest.starts_with(&clock_identity()).then_some((u64::from_le_bytes(*holder), times))
}

fn read_slot(bytes: &[u8]) -> Option<(Duration, Option<Asdu>)> {
    let (until, rest) = bytes.split_first_chunk()?;
    let (&length, rest) = rest.split_first()?;
    Some((
        read_time(*until),
        rest.get(..length.into()).and_then(Asdu::new).filter(|it| it.selects().is_some()),
    ))
}

fn time_bytes(time: Duration) -> [u8; 8] {
    (time.as_nanos() as u64).to_le_bytes()
}

fn read_time(bytes: [u8; 8]) -> Duration {
    Duration::from_nanos(u64::from_le_bytes(bytes))
}

/// Stands for what the clock counts from: the machine's boot, and the shift that a container may have.
fn clock_identity() -> [u8; 32] {
    let parts = ["/proc/sys/kernel/random/boot_id", "/proc/self/timens_offsets"];
    blake3::hash(&parts.map(|path| fs::read(path).unwrap_or_default()).concat()).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Duration = Duration::from_secs(1000);

    fn command(object: u8) -> Asdu {
        Asdu::new(&[45, 1, 6, 0, 17, 0, object, 0, 0, 1]).unwrap()
    }

    fn objects(inherited: &Inherited) -> Vec<Asdu> {
        inherited.unanswered.iter().map(|(_, command, _)| command.clone()).collect()
    }

    #[test]
    fn what_is_unanswered_passes_from_successor_to_successor_until_its_time_is_up() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("notes");
        let (mut first, inherited) = Notes::take_over(&path, 1, None, NOW).unwrap();
        assert_eq!(inherited.unanswered, []);
        first.set_first().unwrap();
        for object in 1..=4 {
            first.note(Ticket([object; 16]), &command(object), NOW + NEVER / u32::from(object)).unwrap();
            first.strike(Ticket([2; 16])).unwrap();
        }
        first.set_holder(2).unwrap();
        let (_, inherited) = Notes::take_over(&path, 3, Some(2), NOW).unwrap();
        assert_eq!((objects(&inherited), inherited.blind_until), ([4, 3, 1].map(command).into(), None));
        assert!(first.note(Ticket([5; 16]), &command(5), NOW + NEVER).is_err(), "it has been replaced");
        // This receiver has lost its disk.
        let (_, inherited) = Notes::take_over(&path, 4, None, NOW + NEVER / 2).unwrap();
        assert_eq!((objects(&inherited), inherited.blind_until), (vec![command(1)], None));
    }

    #[test]
    fn every_successor_knows_by_when_the_last_command_was_given() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("notes");
        let (mut first, _) = Notes::take_over(&path, 1, None, NOW).unwrap();
        first.note(Ticket([1; 16]), &command(1), NOW + NEVER).unwrap();
        first.strike(Ticket([1; 16])).unwrap();
        let last_given =
            |holder, last| Notes::take_over(&path, holder, Some(last), 2 * NOW).unwrap().1.last_given;
        assert_eq!([last_given(2, 1), last_given(3, 2), last_given(4, 9)], [NOW, NOW, 2 * NOW]);
    }

    #[test]
    fn a_gateway_without_the_last_ones_notes_is_blind_and_so_is_its_successor() {
        let other_boot = |path: &Path| File::options().write(true).open(path)?.write_all_at(&[0; 8], 32);
        type Harm = fn(&Path) -> io::Result<()>;
        let harms: [(Harm, Option<u64>); 6] = [
            (|path| fs::remove_file(path), None),
            (|path| fs::remove_file(path), Some(1)),
            (|path| fs::write(path, []), Some(1)),
            (|path| fs::write(path, []), None),
            (other_boot, Some(1)),
            (|_| Ok(()), Some(9)),
        ];
        for (harm, last_holder) in harms {
            let folder = tempfile::tempdir().unwrap();
            let path = folder.path().join("notes");
            let blind_until =
                |holder, last, now| Notes::take_over(&path, holder, last, now).unwrap().1.blind_until;
            Notes::take_over(&path, 1, None, NOW).unwrap().0.set_first().unwrap();
            harm(&path).unwrap();
            assert_eq!(blind_until(2, last_holder, NOW), Some(NOW + NEVER));
            assert_eq!(blind_until(3, Some(2), NOW + NEVER / 2), Some(NOW + NEVER));
            assert_eq!(blind_until(4, Some(3), NOW + NEVER), None);
        }
    }

    #[test]
    fn a_gateway_needs_no_notes_to_work() {
        let path = Path::new("/proc/nowhere/notes");
        let (mut notes, inherited) = Notes::take_over(path, 1, None, NEVER / 2).unwrap();
        assert_eq!(inherited.blind_until, Some(NEVER / 2 + NEVER));
        notes.set_first().unwrap();
        notes.note(Ticket([1; 16]), &command(1), NOW).unwrap();
    }
}
