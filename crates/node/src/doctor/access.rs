//! Whether the node may use its files. It runs as its folder's owner, whoever runs the doctor, and root's files are the
//! usual mistake. The kernel is asked, by a thread that has become that user.

use std::{
    ffi::CString,
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    thread,
};

use nix::unistd::{User, getgrouplist};
use rustix::{
    fs::{Access, AtFlags, accessat},
    io::Errno,
    process::geteuid,
    thread::{Gid, Uid, set_thread_gid, set_thread_groups, set_thread_uid},
};

use super::{Finding, Verdict, finding};
use crate::folder::DATA;

/// A user, as a service manager starts it.
struct Account {
    user: u32,
    /// Its own group comes first.
    groups: Vec<u32>,
}

impl Account {
    /// One that the system does not list has the folder's group alone.
    fn owning(folder: &fs::Metadata) -> io::Result<Self> {
        let Some(User { name, gid, .. }) = User::from_uid(folder.uid().into())? else {
            return Ok(Self { user: folder.uid(), groups: vec![folder.gid()] });
        };
        let groups = [gid].into_iter().chain(getgrouplist(&CString::new(name)?, gid)?);
        Ok(Self { user: folder.uid(), groups: groups.map(u32::from).collect() })
    }

    /// Gives the calling thread its rights, for good.
    fn assume(&self) -> io::Result<()> {
        if geteuid().as_raw() != self.user {
            set_thread_groups(&Vec::from_iter(self.groups.iter().copied().map(Gid::from_raw)))?;
            set_thread_gid(Gid::from_raw(self.groups[0]))?;
            set_thread_uid(Uid::from_raw(self.user))?;
        }
        Ok(())
    }
}

pub(super) fn judge(folder: &Path) -> Option<Finding> {
    let judged = fs::metadata(folder).and_then(|it| judge_as(&Account::owning(&it)?, folder));
    judged.unwrap_or_else(|error| {
        let detail =
            format!("its owner's rights were not tried ({error}). Run this as that user, or as root");
        Some(finding(Verdict::Warning, "folder", detail))
    })
}

fn judge_as(account: &Account, folder: &Path) -> io::Result<Option<Finding>> {
    let (opened, needs) = (File::open(folder)?, needs(folder));
    let first_denied = || {
        account.assume()?;
        let mut tries = needs
            .iter()
            .flat_map(|(path, access)| [(path, Access::READ_OK, "read"), (path, *access, "write to")]);
        io::Result::Ok(tries.find_map(|(path, access, verb)| {
            match accessat(&opened, path, access, AtFlags::empty()) {
                Err(errno @ (Errno::ACCESS | Errno::PERM | Errno::ROFS)) => Some((path, verb, errno)),
                _ => None,
            }
        }))
    };
    let denied =
        thread::scope(|scope| scope.spawn(first_denied).join().expect("trying rights does not panic"))?;
    let Some((name, verb, errno)) = denied else { return Ok(None) };
    // It may lie behind a link, which `chown -R` does not follow.
    let path = fs::canonicalize(folder.join(name))?;
    let whole = if path.starts_with(fs::canonicalize(folder)?) { folder } else { &path };
    let fix = match errno {
        Errno::ROFS => "Mount its file system for writing".into(),
        _ if fs::metadata(&path)?.uid() == account.user => {
            format!("Run `chmod -R u+rwX {}`", whole.display())
        }
        _ => format!("Run `chown -R {} {}`", account.user, whole.display()),
    };
    let subject = if name == Path::new(".") { "folder".into() } else { name.display().to_string() };
    Ok(Some(finding(Verdict::Fault, subject, format!("the folder's owner cannot {verb} it. {fix}"))))
}

/// The folder and what it holds, each with what the node needs of it beside reading.
fn needs(folder: &Path) -> Vec<(PathBuf, Access)> {
    let mut needs = Vec::new();
    for directory in [".", DATA] {
        needs.push((directory.into(), Access::WRITE_OK | Access::EXEC_OK));
        for entry in fs::read_dir(folder.join(directory)).into_iter().flatten().flatten() {
            let (name, text) = (entry.file_name(), entry.file_name().to_string_lossy().into_owned());
            // Other files are replaced whole. A keeper opens every segment to append.
            let is_appended = text.ends_with(".jsonl") || (directory == DATA && text.starts_with("log-"));
            let access = if is_appended { Access::WRITE_OK } else { Access::EXISTS };
            let path = if directory == DATA { Path::new(DATA).join(name) } else { name.into() };
            needs.extend((text != "lost+found").then_some((path, access)));
        }
    }
    needs
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{PermissionsExt, chown, symlink};

    use super::*;

    const USER: u32 = 54_321;

    /// A folder of that user's, unless root is not there to give it away.
    fn given_away() -> Option<tempfile::TempDir> {
        let folder = tempfile::tempdir().unwrap();
        chown(folder.path(), Some(USER), Some(USER)).ok().map(|()| folder)
    }

    fn fault(folder: &Path, groups: &[u32]) -> Option<String> {
        let account = Account { user: USER, groups: [&[USER], groups].concat() };
        judge_as(&account, folder).unwrap().map(|found| format!("{}: {}", found.subject, found.detail))
    }

    fn set_mode(path: &Path, mode: u32) {
        fs::set_permissions(path, fs::Permissions::from_mode(mode)).unwrap();
    }

    #[test]
    fn a_folder_that_its_owner_may_only_read_is_a_fault() {
        let Some(folder) = given_away() else { return };
        assert_eq!(fault(folder.path(), &[]), None);
        set_mode(folder.path(), 0o500);
        assert!(fault(folder.path(), &[]).unwrap().starts_with("folder: the folder's owner cannot write"));
    }

    #[test]
    fn a_data_folder_is_judged_where_its_link_leads_and_by_all_of_the_owners_groups() {
        let (Some(folder), elsewhere) = (given_away(), tempfile::tempdir().unwrap()) else { return };
        symlink(elsewhere.path(), folder.path().join(DATA)).unwrap();
        chown(elsewhere.path(), None, Some(777)).unwrap();
        set_mode(elsewhere.path(), 0o775);
        let fix = format!("cannot write to it. Run `chown -R {USER} {}`", elsewhere.path().display());
        assert!(fault(folder.path(), &[]).unwrap().ends_with(&fix));
        assert_eq!(fault(folder.path(), &[777]), None);
    }
}
