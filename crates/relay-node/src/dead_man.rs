//! What stops a relay's bytes at its deadline when the relay itself cannot.
//!
//! A timer has the kernel kill the worker, which resets the worker's connections. But a process does not always die
//! when it is killed: the freezer of cgroup v1 holds SIGKILL back, and the kernel goes on sending what the sockets
//! hold. So at the same deadline a shutter has the kernel drop the port's packets.
//!
//! A shutter takes a privilege. A relay on loopback that lacks it leaves nothing waiting in the kernel instead.
//! Any other refuses to start, unless its operator has accepted the risk.

use std::fs;
use std::net::SocketAddr;

use anyhow::{Context, Result, ensure};
use postern_net::{Reactor, Restraint};
use postern_relay::DeadMan;
use postern_sys::{KillTimer, Shutter};
use postern_wire::{BootTime, RelayId};

use crate::keeper::{Keeper, NEVER};

pub(crate) struct Deadline {
    timer: KillTimer,
    shutter: Option<Keeper>,
}

/// Stands in for the shutter where nothing else can, by refusing to run where a freezer could hold the relay.
pub(crate) struct FreezerWatch {
    /// Why there is no shutter.
    cause: std::io::Error,
}

impl Deadline {
    pub(crate) fn new(
        relay: RelayId,
        listen: SocketAddr,
        allow_weak_fence: bool,
        reactor: &mut Reactor,
    ) -> Result<(Self, Option<FreezerWatch>)> {
        ensure!(
            listen.port() != 0,
            "`listen` needs a port other than 0, for devices to dial and the fence to guard"
        );
        let timer = KillTimer::new().context("the fence needs the system call `timer_create`")?;
        // An earlier worker's table may last a moment longer.
        match Shutter::new(format!("postern-{relay}-{}", std::process::id()), listen) {
            Ok(shutter) => {
                let set = move |at| if at == NEVER { shutter.keep_open() } else { shutter.close_at(at) };
                let waker = reactor.waker();
                let keeper = Keeper::start(set, move || waker.wake())?;
                reactor.restrain(Restraint::While(keeper.is_held()));
                Ok((Self { timer, shutter: Some(keeper) }, None))
            }
            Err(cause) if listen.ip().is_loopback() => {
                tracing::info!(%cause, "without an nftables table, devices are sent only what leaves at once");
                reactor.restrain(Restraint::Unqueued);
                Ok((Self { timer, shutter: None }, None))
            }
            Err(cause) => {
                let watch = FreezerWatch { cause };
                ensure!(
                    allow_weak_fence,
                    "without an nftables table, a relay that is stuck could go on sending to a revoked phone, \
                     and it could not make one: {}. Give it CAP_NET_ADMIN on Linux 5.13 or later, as the package's unit \
                     does (`docker run --cap-add NET_ADMIN`). To accept that risk, set `allow_weak_fence = true` in relay.toml",
                    watch.cause
                );
                watch.check()?;
                tracing::warn!(cause = %watch.cause, "without an nftables table, the fence relies on SIGKILL alone");
                Ok((Self { timer, shutter: None }, Some(watch)))
            }
        }
    }
}

impl DeadMan for Deadline {
    fn arm(&mut self, deadline: BootTime) {
        self.timer.arm(deadline).expect("a live timer takes any time");
        self.shutter.iter().for_each(|shutter| shutter.close_at(deadline));
    }

    fn disarm(&mut self) {
        self.shutter.iter().for_each(|shutter| shutter.close_at(NEVER));
        self.timer.disarm().expect("a live timer can be disarmed");
    }
}

impl FreezerWatch {
    pub(crate) fn check(&self) -> Result<()> {
        let cgroups = fs::read_to_string("/proc/self/cgroup").context("reading /proc/self/cgroup")?;
        ensure!(
            !could_be_frozen(&cgroups),
            "this host has the freezer of cgroup v1, under which a paused relay would go on sending to a revoked phone. \
             Against that the relay needs an nftables table, which it could not make: {}. \
             Give it CAP_NET_ADMIN on Linux 5.13 or later (`docker run --cap-add NET_ADMIN`), or boot the host with cgroup v2 alone",
            self.cause
        );
        Ok(())
    }
}

/// Lines read `6:freezer:/docker/1f2e`. The root cgroup cannot be frozen, but a process can be moved out of it.
fn could_be_frozen(cgroups: &str) -> bool {
    let controllers = cgroups.lines().filter_map(|line| line.split(':').nth(1));
    controllers.flat_map(|names| names.split(',')).any(|name| name == "freezer")
}

#[test]
fn only_the_first_freezer_is_a_danger() {
    assert!(!could_be_frozen("0::/system.slice/freezer\n"));
    assert!(could_be_frozen("7:blkio:/a\n6:freezer:/\n0::/\n"));
    assert!(could_be_frozen("6:cpu,freezer:/docker/1f2e\n"));
}

#[test]
fn a_port_that_the_kernel_would_pick_cannot_be_guarded() {
    let key = postern_wire::SigningKey::generate(&mut postern_wire::Entropy::from_seed(1));
    let mut reactor = Reactor::new(&key, Default::default()).unwrap();
    assert!(Deadline::new(RelayId([1; 16]), "127.0.0.1:0".parse().unwrap(), false, &mut reactor).is_err());
}
