//! Looks host names up on other threads, since that can block for seconds.

use std::collections::HashMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};
use std::{io, thread};

use postern_wire::LinkId;

use crate::Waker;

const SLOW: Duration = Duration::from_millis(400);

type Answer = (String, io::Result<Vec<SocketAddr>>);

pub(crate) struct Resolver {
    waker: Waker,
    /// Started on first use: most reactors dial only numeric addresses.
    dispatcher: Option<(Sender<String>, Receiver<Answer>)>,
    /// One look-up a name at a time, however often it is dialled.
    waiting: HashMap<String, (Instant, Vec<LinkId>)>,
    /// The last answer for each name whose look-up is slow. A dialler may have less patience than a dead name server takes.
    slow: HashMap<String, Vec<SocketAddr>>,
}

impl Resolver {
    pub(crate) fn new(waker: Waker) -> Self {
        Self { waker, dispatcher: None, waiting: HashMap::new(), slow: HashMap::new() }
    }

    /// Starts the thread from which all look-up threads descend, once `prepare` has succeeded on it.
    pub(crate) fn start(&mut self, prepare: fn() -> io::Result<()>) -> io::Result<()> {
        let (ask, questions) = channel();
        let (answer, answers) = channel();
        let (report, prepared) = channel();
        let waker = self.waker.clone();
        thread::Builder::new().name("resolver".into()).spawn(move || {
            let _ = report.send(prepare());
            questions.into_iter().for_each(|address| look_up(address, &answer, &waker));
        })?;
        prepared.recv().map_err(io::Error::other)??;
        self.dispatcher = Some((ask, answers));
        Ok(())
    }

    /// Returns the last answer if this one is likely to be slow. The link then does not wait, and the next gets the new answer.
    pub(crate) fn ask(&mut self, address: &str, link: LinkId) -> io::Result<Option<Vec<SocketAddr>>> {
        if self.dispatcher.is_none() {
            self.start(|| Ok(()))?;
        }
        if let Some((ask, _)) = self.dispatcher.as_ref().filter(|_| !self.waiting.contains_key(address)) {
            ask.send(address.to_owned()).map_err(io::Error::other)?;
        }
        let known = self.slow.get(address).cloned();
        let (_, waiting) =
            self.waiting.entry(address.to_owned()).or_insert_with(|| (Instant::now(), Vec::new()));
        waiting.extend(known.is_none().then_some(link));
        Ok(known)
    }

    pub(crate) fn next_answer(&mut self) -> Option<(Vec<LinkId>, io::Result<Vec<SocketAddr>>)> {
        let (address, found) = self.dispatcher.as_ref()?.1.try_recv().ok()?;
        let (asked_at, links) = self.waiting.remove(&address)?;
        match &found {
            Ok(addresses) if asked_at.elapsed() >= SLOW => self.slow.insert(address, addresses.clone()),
            _ => self.slow.remove(&address),
        };
        Some((links, found))
    }
}

fn look_up(address: String, answer: &Sender<Answer>, waker: &Waker) {
    let (name, answer, waker) = (address.clone(), answer.clone(), waker.clone());
    let reply = move |found| {
        let _ = answer.send((name, found));
        waker.wake();
    };
    let reply_from_thread = reply.clone();
    let work = move || reply_from_thread(address.to_socket_addrs().map(Iterator::collect));
    if let Err(error) = thread::Builder::new().name("look-up".into()).spawn(work) {
        reply(Err(error));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_answer_serves_the_next_dial_unless_a_failure_has_followed() {
        let poll = mio::Poll::new().unwrap();
        let mut resolver = Resolver::new(Waker::new(poll.registry(), mio::Token(0)).unwrap());
        let ((ask, questions), (answer, answers)) = (channel(), channel());
        resolver.dispatcher = Some((ask, answers));
        let found = vec![SocketAddr::from(([192, 0, 2, 1], 1))];
        let mut dial = |outcome: io::Result<Vec<SocketAddr>>| {
            let known = resolver.ask("north:1", LinkId(1)).unwrap();
            resolver.waiting.values_mut().for_each(|(asked_at, _)| *asked_at -= SLOW);
            answer.send((questions.try_recv().unwrap(), outcome)).unwrap();
            assert_eq!(resolver.next_answer().unwrap().0.is_empty(), known.is_some());
            known
        };
        assert_eq!(dial(Ok(found.clone())), None);
        assert_eq!(dial(Err(io::ErrorKind::NotFound.into())), Some(found.clone()));
        assert_eq!(dial(Ok(found)), None);
    }
}
