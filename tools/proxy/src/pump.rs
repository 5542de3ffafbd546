//! Carries one direction of a connection at the line's speed.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::Shutdown;
use std::sync::atomic::Ordering;
use std::time::Duration;

use socket2::SockRef;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep_until};

use crate::socket::segment_bytes;
use crate::{Lane, Speed, lock};

/// Reading starts this long before the lane is free, or the timer's coarseness would lower the rate.
const READ_AHEAD: Duration = Duration::from_millis(3);
const IN_FLIGHT_MAX: usize = 4_096;

/// Takes no bytes while the lane is busy or the receiver is full, so the sender feels both.
pub(crate) async fn carry(from: &TcpStream, to: &TcpStream, speed: Speed, lane: &Lane) -> io::Result<()> {
    let mut buffer = vec![0; segment_bytes(speed).unwrap_or(32 << 10)];
    // An empty read is the end of the stream. It and errors travel like bytes.
    let mut in_flight = VecDeque::<(Instant, io::Result<Vec<u8>>)>::new();
    let (mut read_at, mut reading) = (Instant::now(), true);
    loop {
        let arrival = in_flight.front().map(|(at, _)| *at);
        tokio::select! {
            biased;
            () = wait_until(arrival.unwrap_or(read_at)), if arrival.is_some() => {
                let bytes = in_flight.pop_front().expect("something is in flight").1?;
                if bytes.is_empty() {
                    return SockRef::from(to).shutdown(Shutdown::Write);
                }
                write_all(to, &bytes).await?;
            }
            read = read(from, read_at, &mut buffer), if reading && in_flight.len() < IN_FLIGHT_MAX => {
                let count = *read.as_ref().unwrap_or(&0);
                let sent = lane.occupy(count, speed);
                (read_at, reading) = (sent - READ_AHEAD, count > 0);
                in_flight.push_back((sent + speed.round_trip / 2, read.map(|_| buffer[..count].to_vec())));
            }
        }
    }
}

impl Lane {
    /// Returns when the last of these bytes will have set out.
    fn occupy(&self, bytes: usize, speed: Speed) -> Instant {
        self.bytes.fetch_add(bytes as u64, Ordering::Relaxed);
        let nanos = speed.kbit_s.map_or(0, |kbit_s| bytes as u64 * 8_000_000 / kbit_s.max(1));
        let mut busy_until = lock(&self.busy_until);
        *busy_until = (*busy_until).max(Instant::now()) + Duration::from_nanos(nanos);
        *busy_until
    }
}

/// The runtime's timer would round a time that has just passed up to the next millisecond.
async fn wait_until(time: Instant) {
    if time > Instant::now() {
        sleep_until(time).await;
    }
}

async fn read(from: &TcpStream, not_before: Instant, buffer: &mut [u8]) -> io::Result<usize> {
    wait_until(not_before).await;
    loop {
        from.readable().await?;
        match from.try_read(buffer) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            read => return read,
        }
    }
}

async fn write_all(to: &TcpStream, mut bytes: &[u8]) -> io::Result<()> {
    while !bytes.is_empty() {
        to.writable().await?;
        match to.try_write(bytes) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            written => bytes = &bytes[written?..],
        }
    }
    Ok(())
}
