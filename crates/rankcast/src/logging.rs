//! Log lines go to standard error, or with their priority and fields to the journal if that is what it is.

use std::{env, io};

use tracing_appender::non_blocking::WorkerGuard;
use tracing_subscriber::{filter::Targets, fmt, fmt::writer::BoxMakeWriter, prelude::*};

/// Returns whether lines go to the journal. With `aside`, another thread writes them, and drops them while standard
/// error is stuck. Dropping the guard lets it finish.
pub fn start(filter: Targets, aside: bool) -> (bool, Option<WorkerGuard>) {
    // A container may be given the journal's stream and not its socket.
    let journal = is_journal().then(tracing_journald::layer).and_then(Result::ok);
    let in_journal = journal.is_some();
    let (writer, guard) =
        aside.then(|| tracing_appender::non_blocking(anstream::AutoStream::auto(io::stderr()))).unzip();
    let writer = writer.map_or_else(|| BoxMakeWriter::new(io::stderr), BoxMakeWriter::new);
    let lines = match journal {
        Some(journal) => journal.with_field_prefix(Some("RANKCAST".into())).boxed(),
        None => fmt::layer().with_target(false).with_writer(writer).boxed(),
    };
    tracing_subscriber::registry().with(lines).with(filter).init();
    (in_journal, guard)
}

/// A service's children inherit the variable, wherever their standard error goes.
fn is_journal() -> bool {
    let own = rustix::fs::fstat(io::stderr()).map(|stat| format!("{}:{}", stat.st_dev, stat.st_ino));
    own.is_ok_and(|own| env::var("JOURNAL_STREAM").is_ok_and(|journal| journal == own))
}
