//! Gives tasks to a thread that waits on sockets.

use std::io;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};

use postern_net::Waker;
use tokio::sync::oneshot;

type Task<T> = Box<dyn FnOnce(&mut T) + Send>;

/// `T` is what the thread owns.
pub(crate) struct Handle<T> {
    tasks: Sender<Task<T>>,
    waker: Waker,
}

pub(crate) struct Tasks<T>(Receiver<Task<T>>);

impl<T> Clone for Handle<T> {
    fn clone(&self) -> Self {
        Self { tasks: self.tasks.clone(), waker: self.waker.clone() }
    }
}

impl<T> Handle<T> {
    pub(crate) fn new(waker: Waker) -> (Self, Tasks<T>) {
        let (tasks, receiver) = mpsc::channel();
        (Self { tasks, waker }, Tasks(receiver))
    }

    /// Tasks run in the order in which they were sent.
    pub(crate) fn run(&self, task: impl FnOnce(&mut T) + Send + 'static) {
        if self.tasks.send(Box::new(task)).is_ok() {
            self.waker.wake();
        }
    }

    pub(crate) async fn ask<A: Send + 'static>(
        &self,
        task: impl FnOnce(&mut T) -> A + Send + 'static,
    ) -> io::Result<A> {
        let (reply, answer) = oneshot::channel();
        self.run(|owned| drop(reply.send(task(owned))));
        answer.await.map_err(|_| io::Error::other("a network thread has ended"))
    }
}

impl<T> Tasks<T> {
    /// Runs those that wait. Returns whether any [`Handle`] is left.
    pub(crate) fn run_on(&self, owned: &mut T) -> bool {
        loop {
            match self.0.try_recv() {
                Ok(task) => task(owned),
                Err(error) => return error == TryRecvError::Empty,
            }
        }
    }
}
