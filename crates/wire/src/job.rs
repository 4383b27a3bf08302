//! Work that a lane will need, and that another thread may do for it meanwhile.
//!
//! Whoever comes to a job first does it. So a lane needs no helper, no word from one, and no timer for one that is behind.
//! A job must be a pure function, so that who did it changes nothing but the time.

use std::{
    fmt,
    sync::{Arc, Mutex, PoisonError, Weak},
};

enum State<T> {
    Waiting(Box<dyn FnOnce() -> T + Send>),
    Done(T),
    /// The lane has its result, or a thread has panicked in it.
    Over,
}

/// The lane's hold on a job. Nobody begins one that has been dropped.
pub struct Job<T>(Arc<Mutex<State<T>>>);

/// Another thread's hold on it.
pub struct Help(Weak<dyn Advance>);

trait Advance: Send + Sync {
    /// Does the work, unless some thread has begun it.
    fn advance(&self);
}

impl<T: Send> Advance for Mutex<State<T>> {
    fn advance(&self) {
        if let Ok(mut state) = self.try_lock() {
            *state = state.take().map_or(State::Over, State::Done);
        }
    }
}

impl<T> State<T> {
    fn take(&mut self) -> Option<T> {
        match std::mem::replace(self, Self::Over) {
            Self::Waiting(work) => Some(work()),
            Self::Done(result) => Some(result),
            Self::Over => None,
        }
    }
}

impl<T: Send + 'static> Job<T> {
    /// A job that nobody has begun.
    pub fn new(work: impl FnOnce() -> T + Send + 'static) -> Self {
        Self(Arc::new(Mutex::new(State::Waiting(Box::new(work)))))
    }

    /// What another thread needs to do it.
    pub fn help(&self) -> Help {
        Help(Arc::downgrade(&self.0) as _)
    }

    /// Does it now, unless another thread has begun it.
    pub fn advance(&self) {
        self.0.advance();
    }

    /// Its result. This does the work, or waits for the thread that is at it.
    pub fn finish(self) -> T {
        let result = self.0.lock().unwrap_or_else(PoisonError::into_inner).take();
        result.expect("the thread that did the job has not panicked")
    }
}

impl Help {
    /// Does the job, unless the lane has begun it or dropped it.
    pub fn give(self) {
        self.0.upgrade().inspect(|job| job.advance());
    }
}

impl<T> fmt::Debug for Job<T> {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        to.write_str("Job")
    }
}

impl fmt::Debug for Help {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        to.write_str("Help")
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, thread};

    use super::*;

    #[test]
    fn whoever_comes_first_does_it() {
        let [helped, late] = [(); 2].map(|()| Job::new(|| thread::current().id()));
        let (help, late_help) = (helped.help(), late.help());
        late.advance();
        let helper = thread::spawn(|| [help, late_help].map(Help::give));
        let id = helper.thread().id();
        helper.join().unwrap();
        assert_eq!([helped.finish(), late.finish()], [id, thread::current().id()]);
    }

    #[test]
    fn only_finishing_waits_for_a_helper() {
        let ((begin, begun), (release, released)) = (mpsc::channel(), mpsc::channel());
        let job = Job::new(move || begin.send(()).map(|()| released.recv()));
        let help = job.help();
        thread::spawn(|| help.give());
        begun.recv().unwrap();
        job.advance();
        release.send(7).unwrap();
        assert_eq!(job.finish(), Ok(Ok(7)));
    }

    #[test]
    fn a_dropped_job_is_not_done() {
        let help = Job::<()>::new(|| panic!("nobody wants it")).help();
        help.give();
    }
}
