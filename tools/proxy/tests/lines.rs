use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::{Duration, Instant};

use postern_proxy::{Exchange, Line, Speed};

const SILENCE: Duration = Duration::from_millis(300);

fn connect(line: &Line) -> (TcpStream, TcpStream, SocketAddr) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let route = line.route(listener.local_addr().unwrap()).unwrap();
    (TcpStream::connect(route).unwrap(), listener.accept().unwrap().0, route)
}

#[test]
fn a_slow_line_takes_its_time_and_loses_nothing() {
    let exchange = Exchange::start(1).unwrap();
    let line = exchange.line(Speed { kbit_s: Some(2_000), round_trip: Duration::from_millis(100) });
    let started = Instant::now();
    let (mut client, mut server, _) = connect(&line);
    let sent: Vec<u8> = (0..100_000).map(|index: u32| index as u8).collect();
    let mut received = vec![];
    std::thread::scope(|scope| {
        scope.spawn(|| {
            server.write_all(&sent).and_then(|()| server.shutdown(std::net::Shutdown::Write)).unwrap()
        });
        client.read_to_end(&mut received).unwrap();
    });
    assert!(received == sent);
    assert_eq!((line.bytes_down(), line.bytes_up()), (100_000, 0));
    // The handshake, 400 ms of sending, and the way there.
    assert!(started.elapsed() >= Duration::from_millis(550));
    println!("took {:?}", started.elapsed());
}

#[test]
fn a_cut_is_silent_and_heals() {
    let exchange = Exchange::start(1).unwrap();
    let line = exchange.line(Speed::default());
    let (mut client, mut server, route) = connect(&line);
    line.set_cut(true).unwrap();
    client.write_all(b"x").unwrap();
    server.set_read_timeout(Some(SILENCE)).unwrap();
    assert_eq!(server.read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
    assert_eq!(TcpStream::connect_timeout(&route, SILENCE).unwrap_err().kind(), ErrorKind::TimedOut);

    line.set_cut(false).unwrap();
    server.set_read_timeout(None).unwrap();
    assert_eq!(server.read(&mut [0]).unwrap(), 1);
    line.sever();
    assert_eq!(client.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
}
