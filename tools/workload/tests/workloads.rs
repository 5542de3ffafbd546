use std::collections::{HashMap, HashSet};
use std::path::Path;

use postern_workload::{Builder, Event, FaultAction, Layout, Recipe, Size, Target, Workload, generate};

fn events(workload: &Workload) -> Vec<Event> {
    workload.events().unwrap().collect::<Result<_, _>>().unwrap()
}

fn phase<'e>(events: &'e [Event], wanted: &str) -> &'e [Event] {
    let start = events.iter().position(|event| matches!(event, Event::Phase { name, .. } if name == wanted));
    events[start.unwrap() + 1..].split(|event| matches!(event, Event::Phase { .. })).next().unwrap()
}

fn error_with(dir: &Path, file: &str, text: &str) -> String {
    let mut work = Builder::create(dir, Layout::new("bad", 1, 2)).unwrap();
    work.mission("m", &["a", "b"]);
    work.finish().unwrap();
    std::fs::write(dir.join(file), text).unwrap();
    let read =
        Workload::open(dir).and_then(|workload| workload.events()?.try_for_each(|event| event.map(drop)));
    read.unwrap_err().to_string()
}

#[test]
fn bad_input_is_named_with_its_line() {
    let dir = tempfile::tempdir().unwrap();
    let first = "{\"op\":\"online\",\"t\":5.0,\"devices\":[\"a\"],\"note\":1}\n\n";
    for (line, problem) in [
        (r#"{"op":"online","t":9,"devices":["z"]}"#, "device \"z\" is not in devices.csv"),
        (r#"{"op":"online","t":4,"devices":["a"]}"#, "t goes back"),
        (r#"{"op":"online","t":-1,"devices":["a"]}"#, "is not between"),
        (r#"{"op":"dance"}"#, "unknown variant"),
        (r#"{"op":"send","t":9,"from":"a""#, "EOF"),
        (r#"{"op":"fault","t":9,"action":"kill","target":"relay:north:2"}"#, "relays 0 to 1"),
        (r#"{"op":"fault","t":9,"action":"cut","target":"device:a"}"#, "cut does not apply"),
        (r#"{"op":"fault","t":9,"action":"skew","target":"all"}"#, "skew needs ms"),
        (r#"{"op":"fault","t":9,"action":"throttle","target":"all"}"#, "throttle needs cpu"),
        (r#"{"op":"fault","t":9,"action":"throttle","target":"all","cpu":0}"#, "must be between"),
        (r#"{"op":"fault","t":9,"action":"cut_direct","target":"authority:all"}"#, "only to relays"),
    ] {
        let error = error_with(dir.path(), "events.jsonl", &format!("{first}{line}"));
        assert!(error.contains("events.jsonl, line 3: ") && error.contains(problem), "{error}");
    }
    let error = error_with(dir.path(), "grants.csv", "from,to,valid_for\na,b,1h30m\nb,a,soon\n");
    assert!(error.contains("grants.csv, line 3") && error.contains("not a duration"), "{error}");
    let error = error_with(dir.path(), "devices.csv", "device,mission,zone\na,m,north\na,m,south\n");
    assert!(error.contains("devices.csv, line 3") && error.contains("twice"), "{error}");
}

#[test]
fn harrowgate_has_its_stated_proportions() {
    let dir = tempfile::tempdir().unwrap();
    let workload = generate(Recipe::Harrowgate, dir.path(), Size::scaled(0.02), 7).unwrap();
    let events = events(&workload);
    let missions: HashSet<_> = workload.devices.iter().map(|device| &device.mission).collect();
    assert_eq!((workload.devices.len(), missions.len(), workload.grants.len()), (800, 24, 10_000));

    let sends = |name| {
        phase(&events, name).iter().filter_map(|e| if let Event::Send(send) = e { Some(send) } else { None })
    };
    let mut queued = HashMap::<&String, u32>::new();
    for send in sends("fill") {
        send.to.iter().for_each(|to| *queued.entry(to).or_default() += send.count);
    }
    assert_eq!(queued.values().sum::<u32>(), 400_000);
    let granted: HashSet<_> = workload.grants.iter().map(|grant| (&grant.from, &grant.to)).collect();
    for name in ["fill", "steady", "incident"] {
        assert!(sends(name).all(|send| send.to.iter().all(|to| granted.contains(&(&send.from, to)))));
    }
    for name in ["incident", "purge"] {
        let revoked = phase(&events, name).iter().find_map(|event| match event {
            Event::Revoke { devices, .. } => Some(devices),
            _ => None,
        });
        let revoked = revoked.unwrap();
        assert_eq!((revoked.len(), revoked.iter().map(|name| queued[name]).sum::<u32>()), (60, 40_000));
    }
    assert!(sends("steady").eq(sends("purge")));
    assert!((5_700..6_300).contains(&sends("steady").count()));
}

#[test]
fn harrowgate_on_nine_relays_keeps_its_four_faults() {
    let dir = tempfile::tempdir().unwrap();
    let on = |relays| Size { relays_per_zone: Some(relays), ..Size::scaled(0.01) };
    let events = events(&generate(Recipe::Harrowgate, dir.path(), on(3), 7).unwrap());
    let faults = events.iter().filter_map(|event| match event {
        Event::Fault(fault) => Some(format!("{} {}", fault.action, fault.target)),
        _ => None,
    });
    let faults: Vec<_> = faults.collect();
    for fault in
        ["kill relay:west:2", "cut_authority relay:west:1", "kill relay:south:0", "rollback relay:north:0"]
    {
        assert!(faults.iter().any(|it| it == fault), "{faults:?}");
    }
    let error = generate(Recipe::Harrowgate, dir.path(), on(1), 7).map(drop).unwrap_err().to_string();
    assert!(error.contains("at least 2"), "{error}");
}

#[test]
fn national_has_hubs_and_every_phone_that_is_left_redials() {
    let dir = tempfile::tempdir().unwrap();
    let size = Size { backlog: Some(5_000), ..Size::scaled(0.001) };
    let workload = generate(Recipe::National, dir.path(), size, 7).unwrap();
    assert_eq!(workload.devices.len(), 400);
    assert!(workload.grants.iter().filter(|it| it.to == "d00000").count() >= 400 / 3);
    let events = events(&workload);
    let redial = events.iter().skip_while(|it| !matches!(it, Event::Phase { name, .. } if name == "redial"));
    assert_eq!(redial.filter(|it| matches!(it, Event::Online { .. })).count(), 400 - 30);
}

#[test]
fn chaos_loses_disks_in_one_zone_between_repairs() {
    let dir = tempfile::tempdir().unwrap();
    let size = Size { rate: Some(5.0), ..Size::scaled(1.0) };
    let (mut lossy, mut losses) = (HashSet::new(), 0);
    for event in events(&generate(Recipe::Chaos, dir.path(), size, 3).unwrap()) {
        match event {
            Event::AwaitRepair { .. } => lossy.clear(),
            Event::Fault(fault)
                if matches!(
                    fault.action,
                    FaultAction::Wipe | FaultAction::Rollback | FaultAction::Corrupt
                ) =>
            {
                match fault.target {
                    Target::Relay { zone, .. } | Target::Zone(zone) | Target::Authority(zone) => {
                        lossy.insert(zone)
                    }
                    Target::Device(_) => continue,
                    other => panic!("{other} spans zones"),
                };
                losses += 1;
                assert_eq!(lossy.len(), 1);
            }
            _ => {}
        }
    }
    assert_eq!(losses, 60);
}

#[test]
fn smoke_has_every_operation_and_every_fault_that_needs_no_root() {
    let dir = tempfile::tempdir().unwrap();
    let events = events(&generate(Recipe::Smoke, dir.path(), Size::scaled(1.0), 1).unwrap());
    let operations: HashSet<_> = events.iter().map(std::mem::discriminant).collect();
    let actions: HashSet<_> = events
        .iter()
        .filter_map(|e| if let Event::Fault(fault) = e { Some(fault.action) } else { None })
        .collect();
    assert_eq!((operations.len(), actions.len()), (11, 13));
}

#[test]
fn a_seed_fixes_the_events_even_at_the_smallest_scale() {
    let dir = tempfile::tempdir().unwrap();
    for recipe in [Recipe::Harrowgate, Recipe::Cold, Recipe::Steady, Recipe::Chaos] {
        let with = |seed| events(&generate(recipe, dir.path(), Size::scaled(0.001), seed).unwrap());
        assert!(with(1) == with(1) && with(1) != with(2));
    }
}
