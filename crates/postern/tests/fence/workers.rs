//! Worker threads that freeze alone, at the worst moment: with a bundle encrypted, on their way into the kernel.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;
use std::{fs, thread};

use nix::libc::{SYS_sendto, SYS_writev};
use nix::sys::ptrace;
use nix::sys::wait::{WaitPidFlag, waitpid};
use nix::unistd::Pid;
use postern_admin::Action;
use postern_cluster::{Node, Role, ZONES};
use postern_faults::Faults;
use postern_wire::limits::LEASE_AGE_MAX;

use crate::scene::{BUNDLES, Gang, HOUR, Scene, eventually};

/// More than there are thieves, so that each thief's bytes find a worker that is still awake.
const WORKERS: usize = 40;

#[derive(Default)]
struct Trap {
    is_open: AtomicBool,
    armed: AtomicUsize,
    caught: AtomicUsize,
}

impl Trap {
    fn set(relay: &Node) -> Arc<Self> {
        let read = |path: String| fs::read_to_string(path).unwrap_or_default();
        let process = read(format!("/proc/{0}/task/{0}/children", relay.pid));
        let tasks = fs::read_dir(format!("/proc/{}/task", process.trim())).unwrap().flatten();
        let trap = Arc::new(Self::default());
        for task in tasks.filter(|task| read(format!("{}/comm", task.path().display())) == "worker\n") {
            let (trap, worker) = (trap.clone(), task.file_name().to_str().unwrap().parse().unwrap());
            thread::spawn(move || trap.hold(Pid::from_raw(worker)));
        }
        eventually("every worker is traced", || trap.armed.load(Ordering::SeqCst) == WORKERS - 1);
        trap
    }

    /// The worker goes on when its tracer ends.
    fn hold(&self, worker: Pid) -> nix::Result<()> {
        ptrace::seize(worker, ptrace::Options::PTRACE_O_TRACESYSGOOD).unwrap();
        ptrace::interrupt(worker)?;
        waitpid(worker, Some(WaitPidFlag::__WALL))?;
        self.armed.fetch_add(1, Ordering::SeqCst);
        loop {
            ptrace::syscall(worker, None)?;
            waitpid(worker, Some(WaitPidFlag::__WALL))?;
            let call = fs::read_to_string(format!("/proc/{worker}/syscall")).unwrap_or_default();
            if [SYS_sendto, SYS_writev].iter().any(|number| call.starts_with(&format!("{number} "))) {
                break;
            }
        }
        self.caught.fetch_add(1, Ordering::SeqCst);
        while !self.is_open.load(Ordering::SeqCst) {
            thread::sleep(Duration::from_millis(10));
        }
        Ok(())
    }
}

/// Has a gang read from one relay until its workers are caught with the gang's bytes. They wake once `forbid` has returned.
fn assert_late_workers_leak_nothing(forbid: impl FnOnce(&Scene, &Gang)) -> Scene {
    let scene = Scene::empty(1, |cluster| {
        cluster.configure(|node, config| {
            config.extend((node.role == Role::Relay).then(|| ("workers".into(), (WORKERS as i64).into())))
        })
    });
    scene.queue_orders(HOUR);
    let north = scene.cluster.relay("north", 0).unwrap();
    let (started, gang) = (crate::start_time(&north), scene.gang(0, std::slice::from_ref(&north)));
    let trap = Trap::set(&north);
    gang.read_until_stuck();
    assert!(trap.caught.load(Ordering::SeqCst) > 0);

    forbid(&scene, &gang);
    gang.assert_gets_nothing_more(|| trap.is_open.store(true, Ordering::SeqCst));
    assert_eq!(crate::start_time(&north), started);
    scene
}

#[test]
fn a_worker_that_freezes_alone_holds_no_revocation_up_and_leaks_nothing_when_it_wakes() {
    let scene = assert_late_workers_leak_nothing(|scene, gang| {
        scene.await_commit(scene.restrict(Action::Revoke, gang.edges_from_a()));
    });
    assert_eq!(scene.collect("c"), ["a"; BUNDLES]);
}

#[test]
fn a_worker_that_wakes_under_a_stale_lease_leaks_nothing() {
    assert_late_workers_leak_nothing(|scene, _| {
        for zone in ZONES {
            scene.cluster.pause(&scene.cluster.authority(zone).unwrap().name).unwrap();
        }
        thread::sleep(LEASE_AGE_MAX);
    });
}
