//! A file appears whole, or not at all.

use std::{fs, os::unix::fs::PermissionsExt, path::Path, time::SystemTime};

use bytes::Bytes;
use rankcast_files::{Inbox, Outgoing, Piece, Verdict};
use tempfile::tempdir;

fn contents(size: u32) -> Vec<u8> {
    (0..size).map(|at| (at % 251) as u8).collect()
}

fn pieces(name: &str, size: u32) -> Vec<Bytes> {
    let folder = tempdir().unwrap();
    fs::write(folder.path().join(name), contents(size)).unwrap();
    Outgoing::open(&folder.path().join(name)).unwrap().map(Result::unwrap).collect()
}

/// Each batch goes to an inbox of its own, as after a restart.
fn receive<'a>(folder: &Path, batches: impl IntoIterator<Item = &'a Bytes>) -> Vec<Verdict> {
    let take = |batch| Inbox::open(folder).unwrap().take(&Piece::parse(batch)?).unwrap();
    batches.into_iter().filter_map(take).collect()
}

#[test]
fn files_of_any_size_appear_through_each_other_and_through_repeats() {
    let (inbox, sizes) = (tempdir().unwrap(), [0, 1, 47_600, 47_601, 200_000]);
    let files = sizes.map(|size| pieces(&format!("{size:ö>120}"), size));
    let mixed = Vec::from_iter((0..5).flat_map(|at| files.iter().filter_map(move |file| file.get(at))));
    assert!(mixed.iter().all(|batch| batch.len() <= 48_000));
    for repeated in 0..mixed.len() {
        assert!(receive(inbox.path(), mixed[repeated..].iter().copied()).iter().all(Result::is_ok));
        assert_eq!(fs::read_dir(&inbox).unwrap().count(), sizes.len());
    }
    for size in sizes {
        assert_eq!(fs::read(inbox.path().join(format!("{size:ö>120}"))).unwrap(), contents(size));
    }
}

#[test]
fn a_file_with_a_piece_missing_or_changed_leaves_the_former_one_in_place() {
    for (at, is_missing) in (0..3).flat_map(|at| [(at, true), (at, false)]) {
        let (inbox, mut batches) = (tempdir().unwrap(), pieces("settings", 100_000));
        fs::write(inbox.path().join("settings"), "former").unwrap();
        let changed = [&batches[at][..batches[at].len() - 1], &[255]].concat();
        batches[at] = if is_missing { "a command".into() } else { changed.into() };
        assert!(receive(inbox.path(), &batches).iter().all(Result::is_err));
        assert_eq!(fs::read(inbox.path().join("settings")).unwrap(), b"former");
    }
}

#[test]
fn a_file_that_comes_again_after_a_crash_does_not_replace_its_successor_from_another_stream() {
    let (inbox, [old, new]) = (tempdir().unwrap(), [1, 2].map(|size| pieces("settings", size)));
    let verdicts = receive(inbox.path(), [&old, &new, &old, &new, &old].into_iter().flatten());
    assert_eq!(verdicts, [const { Ok(()) }; 5]);
    assert_eq!(fs::read(inbox.path().join("settings")).unwrap(), contents(2));
    assert_eq!(fs::read_dir(&inbox).unwrap().count(), 1);
    // The same bytes, sent anew.
    receive(inbox.path(), &pieces("settings", 1));
    assert_eq!(fs::read(inbox.path().join("settings")).unwrap(), contents(1));
}

#[test]
fn a_name_cannot_leave_the_folder() {
    let batch = pieces("name", 1).remove(0);
    let at = batch.windows(4).position(|bytes| bytes == b"name").unwrap();
    let is_read = |name: &str| {
        Piece::parse(&[&batch[..at], name.as_bytes(), &batch[at + 4..]].concat().into()).is_some()
    };
    assert_eq!(["fine", "../x", "/abs", "a/..", ".ssh"].map(is_read), [true, false, false, false, false]);
}

#[test]
fn a_file_that_changes_is_never_finished_and_its_draft_goes_in_time() {
    let (outbox, inbox) = (tempdir().unwrap(), tempdir().unwrap());
    let path = outbox.path().join("settings");
    fs::write(&path, [1; 50_000]).unwrap();
    let mut outgoing = Outgoing::open(&path).unwrap();
    receive(inbox.path(), &[outgoing.next().unwrap().unwrap()]);
    fs::write(&path, [2; 50_000]).unwrap();
    assert!(outgoing.next().unwrap().is_err() && outgoing.next().is_none());

    let draft = fs::read_dir(&inbox).unwrap().next().unwrap().unwrap().path();
    fs::File::open(&draft).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
    receive(inbox.path(), &pieces("next", 1));
    assert!(!draft.exists());
}

#[test]
fn a_private_file_stays_private_while_it_is_replaced() {
    let (inbox, batches) = (tempdir().unwrap(), pieces("key", 100_000));
    let former = fs::File::create(inbox.path().join("key")).unwrap();
    former.set_permissions(fs::Permissions::from_mode(0o600)).unwrap();
    for batch in &batches {
        assert!(receive(inbox.path(), [batch]).iter().all(Result::is_ok));
        for file in fs::read_dir(&inbox).unwrap() {
            assert_eq!(file.unwrap().metadata().unwrap().permissions().mode() & 0o777, 0o600);
        }
    }
}

#[test]
fn a_replaced_file_keeps_its_acl_and_stays_read_only() {
    const ACL: &str = "system.posix_acl_access";
    let inbox = tempdir().unwrap();
    let path = inbox.path().join("key");
    fs::write(&path, "former").unwrap();
    // After the version: the owner, a user, the group, the mask and the others, each with its rights and id.
    let entries =
        [(1_u16, 4_u16, u32::MAX), (2, 4, 0), (4, 0, u32::MAX), (16, 4, u32::MAX), (32, 0, u32::MAX)];
    let entries = entries
        .map(|(tag, rights, id)| [&tag.to_le_bytes()[..], &rights.to_le_bytes(), &id.to_le_bytes()].concat());
    let acl = [&2_u32.to_le_bytes()[..], &entries.concat()].concat();
    rustix::fs::setxattr(&path, ACL, &acl, rustix::fs::XattrFlags::empty()).unwrap();
    assert_eq!(receive(inbox.path(), &pieces("key", 10)), [Ok(())]);
    let mut kept = [0; 100];
    let len = rustix::fs::getxattr(&path, ACL, &mut kept[..]).unwrap();
    assert_eq!(kept[..len], acl);
}

#[test]
fn a_step_of_the_wall_clock_removes_no_draft_that_is_growing() {
    let (folder, batches) = (tempdir().unwrap(), pieces("long", 50_000));
    let mut inbox = Inbox::open(folder.path()).unwrap();
    let mut take = |batch| inbox.take(&Piece::parse(batch).unwrap()).unwrap();
    take(&batches[0]);
    let draft = fs::read_dir(&folder).unwrap().next().unwrap().unwrap().path();
    fs::File::open(&draft).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
    assert_eq!([&pieces("other", 1)[0], &batches[1]].map(take), [Some(Ok(())), Some(Ok(()))]);
}

#[test]
fn a_file_whose_former_one_is_taken_away_meanwhile_has_the_rights_of_a_new_file() {
    let (inbox, batches) = (tempdir().unwrap(), pieces("settings", 100_000));
    let path = inbox.path().join("settings");
    fs::write(&path, "former").unwrap();
    let usual = path.metadata().unwrap().permissions();
    receive(inbox.path(), &batches[..1]);
    fs::remove_file(&path).unwrap();
    assert_eq!(receive(inbox.path(), &batches[1..]), [Ok(())]);
    assert_eq!(path.metadata().unwrap().permissions(), usual);
    assert_eq!(fs::read_dir(&inbox).unwrap().count(), 1);
}
