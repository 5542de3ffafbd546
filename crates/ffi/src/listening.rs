//! Events that come to the application, on a thread of the library's.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::thread::{self, JoinHandle, Thread};
use std::time::Duration;

use postern_device::{self as device, Client};

use crate::handle::Handle;
use crate::{Event, PosternError, Result};

const EVENTS_MAX: usize = 1_000;
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Its calls come one at a time, and may use the device.
#[uniffi::export(with_foreign)]
pub trait Listener: Send + Sync {
    /// An exception ends the listening. The next reader begins with the first bundle or notice that is not confirmed,
    /// so no later confirmation erases what was not handled. Outcomes and files' ends come again too.
    fn on_events(&self, events: Vec<Event>) -> Result<()>;

    /// The listening goes on after a temporary error, and has ended after a permanent one, such as `closed`.
    fn on_error(&self, error: PosternError) -> Result<()>;
}

/// It goes on until it is cancelled or the device is closed, whether or not this object is kept.
#[derive(uniffi::Object)]
pub struct Listening {
    device: Arc<Handle>,
    is_cancelled: Arc<AtomicBool>,
    thread: Thread,
    running: Mutex<Option<JoinHandle<()>>>,
}

impl Listening {
    pub(crate) fn start(device: Arc<Handle>, listener: Arc<dyn Listener>) -> Result<Self> {
        let is_cancelled = Arc::new(AtomicBool::new(false));
        let (handle, flag) = (device.clone(), is_cancelled.clone());
        let run = move || listen(&handle, &*listener, || flag.load(Ordering::SeqCst));
        let running = thread::Builder::new().name("postern-listener".into()).spawn(run);
        let running = running.map_err(device::Error::from)?;
        Ok(Self {
            device,
            is_cancelled,
            thread: running.thread().clone(),
            running: Mutex::new(Some(running)),
        })
    }
}

#[uniffi::export]
impl Listening {
    /// Once this returns, the listener is in no call but the caller's own, and gets no more.
    /// The events that it has not had stay for the next reader.
    pub fn cancel(&self) {
        self.is_cancelled.store(true, Ordering::SeqCst);
        if self.device.has_forked() || thread::current().id() == self.thread.id() {
            return;
        }
        self.device.tell(Client::wake).ok();
        self.thread.unpark();
        if let Some(running) = self.running.lock().unwrap_or_else(PoisonError::into_inner).take() {
            running.join().ok();
        }
    }
}

fn listen(device: &Handle, listener: &dyn Listener, is_cancelled: impl Fn() -> bool) {
    let take = |client: &Client| match client.wait_for_event(Duration::MAX, &is_cancelled)? {
        true => client.next_events(EVENTS_MAX, Duration::ZERO).map(Event::convert_all),
        false => Ok(Vec::new()),
    };
    let rewind = |_: &PosternError| _ = device.call(Client::rewind_inbox);
    let tell = |events: Vec<Event>| {
        if events.is_empty() { Ok(()) } else { listener.on_events(events).inspect_err(rewind) }
    };
    while !is_cancelled() {
        match device.call(take).map(tell) {
            Ok(Ok(())) => {}
            Err(error @ PosternError::Temporary { .. }) => {
                listener.on_error(error).ok();
                thread::park_timeout(RETRY_PAUSE);
            }
            Ok(Err(PosternError::Temporary { code, detail } | PosternError::Permanent { code, detail }))
            | Err(PosternError::Permanent { code, detail }) => {
                listener.on_error(PosternError::Permanent { code, detail }).ok();
                return;
            }
        }
    }
}

impl From<uniffi::UnexpectedUniFFICallbackError> for PosternError {
    fn from(error: uniffi::UnexpectedUniFFICallbackError) -> Self {
        Self::Permanent { code: "listener_failed".into(), detail: error.reason }
    }
}
