//! Looks host names up on other threads, since that can block for seconds. It keeps each name's last answer for when the
//! name servers are slow or out. An outdated address does no harm, since a server must prove its key.

use std::collections::{HashMap, VecDeque};
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};
use std::{io, thread};

use postern_wire::LinkId;

use crate::Waker;

/// A dialler may have less patience than a dead name server takes.
const SLOW: Duration = Duration::from_millis(400);
/// For names that nobody dials at present.
const REFRESH_AFTER: Duration = Duration::from_secs(600);
const MUTE_KEPT: usize = 256;

type Answer = (String, io::Result<Vec<SocketAddr>>);

struct Known {
    addresses: Vec<SocketAddr>,
    found_at: Instant,
    /// Of the last look-up, which may have failed.
    was_slow: bool,
}

pub(crate) struct Resolver {
    waker: Waker,
    /// Started on first use: most reactors dial only numeric addresses.
    dispatcher: Option<(Sender<String>, Receiver<Answer>)>,
    /// One look-up a name at a time, however often it is dialled.
    waiting: HashMap<String, (Instant, Vec<LinkId>)>,
    known: HashMap<String, Known>,
    /// Addresses that have connected, and then finished no handshake. The latest is last.
    mute: VecDeque<SocketAddr>,
}

impl Resolver {
    pub(crate) fn new(waker: Waker) -> Self {
        Self {
            waker,
            dispatcher: None,
            waiting: HashMap::new(),
            known: HashMap::new(),
            mute: VecDeque::new(),
        }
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

    /// Returns the last answer, if there is one, and how long the link should wait for the new one before it uses that.
    pub(crate) fn ask(
        &mut self,
        address: &str,
        link: LinkId,
    ) -> io::Result<Option<(Vec<SocketAddr>, Duration)>> {
        let (asked_at, waiting) = self.begin(address)?;
        waiting.push(link);
        let patience = SLOW.saturating_sub(asked_at.elapsed());
        let known = self.known.get(address);
        Ok(known.map(|it| (it.addresses.clone(), if it.was_slow { Duration::ZERO } else { patience })))
    }

    /// Has an answer ready for a name that will be dialled only once something has failed.
    pub(crate) fn ask_ahead(&mut self, address: &str) -> io::Result<()> {
        if self.known.get(address).is_none_or(|known| known.found_at.elapsed() >= REFRESH_AFTER) {
            self.begin(address)?;
        }
        Ok(())
    }

    fn begin(&mut self, address: &str) -> io::Result<&mut (Instant, Vec<LinkId>)> {
        if self.dispatcher.is_none() {
            self.start(|| Ok(()))?;
        }
        if let Some((ask, _)) = self.dispatcher.as_ref().filter(|_| !self.waiting.contains_key(address)) {
            ask.send(address.to_owned()).map_err(io::Error::other)?;
        }
        Ok(self.waiting.entry(address.to_owned()).or_insert_with(|| (Instant::now(), Vec::new())))
    }

    /// The last answer stands in for a failure.
    pub(crate) fn next_answer(&mut self) -> Option<(Vec<LinkId>, io::Result<Vec<SocketAddr>>)> {
        let (address, found) = self.dispatcher.as_ref()?.1.try_recv().ok()?;
        let (asked_at, links) = self.waiting.remove(&address)?;
        let was_slow = asked_at.elapsed() >= SLOW;
        if let Ok(addresses) = &found {
            self.known
                .insert(address, Known { addresses: addresses.clone(), found_at: Instant::now(), was_slow });
        } else if let Some(known) = self.known.get_mut(&address) {
            known.was_slow = was_slow;
            return Some((links, Ok(known.addresses.clone())));
        }
        Some((links, found))
    }

    pub(crate) fn note_mute(&mut self, address: SocketAddr) {
        self.mute.retain(|other| *other != address);
        self.mute.drain(..self.mute.len().saturating_sub(MUTE_KEPT));
        self.mute.push_back(address);
    }

    /// A mute address would win every race, so it goes behind the others. If all are mute, they take turns.
    pub(crate) fn in_order(&self, addresses: &[SocketAddr]) -> Vec<SocketAddr> {
        let mut addresses = addresses.to_vec();
        addresses.sort_by_key(|address| self.mute.iter().position(|mute| mute == address));
        addresses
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
    fn the_last_answer_outlasts_failures_and_is_used_at_once_while_look_ups_are_slow() {
        let poll = mio::Poll::new().unwrap();
        let mut resolver = Resolver::new(Waker::new(poll.registry(), mio::Token(0)).unwrap());
        let ((ask, questions), (answer, answers)) = (channel(), channel());
        resolver.dispatcher = Some((ask, answers));
        let [old, new] = [1, 2].map(|host| vec![SocketAddr::from(([192, 0, 2, host], 1))]);
        let mut dial = |outcome: Option<&Vec<SocketAddr>>| {
            let known = resolver.ask("north:1", LinkId(1)).unwrap();
            resolver.waiting.values_mut().for_each(|(asked_at, _)| *asked_at -= SLOW);
            let outcome = outcome.cloned().ok_or(io::ErrorKind::NotFound.into());
            answer.send((questions.try_recv().unwrap(), outcome)).unwrap();
            (known, resolver.next_answer().unwrap().1.ok())
        };
        assert_eq!(dial(None), (None, None));
        assert_eq!(dial(Some(&old)), (None, Some(old.clone())));
        let at_once = Some((old.clone(), Duration::ZERO));
        assert_eq!(dial(None), (at_once.clone(), Some(old.clone())));
        assert_eq!(dial(Some(&new)), (at_once, Some(new.clone())));
        assert_eq!(dial(None).1, Some(new));
    }
}
