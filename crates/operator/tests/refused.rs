//! Of whom a roster that is refused still says for sure that they have left.

use postern_operator::sheet::{Reading, read_roster, sure_leavers};

fn reading() -> Reading<'static> {
    Reading::at("2027-03-01T00:00:00Z".parse().unwrap())
}

#[track_caller]
fn leavers(file: &str) -> Vec<String> {
    assert!(read_roster(file.as_bytes(), &reading()).is_err(), "the file is not refused");
    sure_leavers(file.as_bytes(), &reading()).into_iter().map(|it| it.device.name).collect()
}

const HEAD: &str = "device,mission,employee id,status,last day\n";

#[test]
fn a_fault_elsewhere_hides_no_leaver() {
    for fault in
        ["ana,ridge,E2,Seconded,", "ana,#REF!,E2,active,", "ana,ridge,#NV,active,", "ana,ridge,E2,active,,x"]
    {
        let file = format!("{HEAD}{fault}\nben,ridge,E3,Terminated,\ncy,ridge,E4,,2026-12-31\n");
        assert_eq!(leavers(&file), ["ben", "cy"], "{fault}");
    }
}

#[test]
fn what_nothing_explains_may_overrule_a_last_day_and_no_status() {
    let file = "device,mission,status,last day,Wiedereintritt\nben,ridge,Terminated,,\ncy,ridge,,2026-12-31,2027-02-01\n";
    assert_eq!(leavers(file), ["ben"]);
    assert!(leavers(&format!("{HEAD}cy,ridge,E4,Seconded,2026-12-31\n")).is_empty());
}

#[test]
fn a_row_that_another_may_contradict_names_no_leaver() {
    let with = |other| leavers(&format!("{HEAD}ana,ridge,E2,Seconded,\nben,ridge,E3,Terminated,\n{other}\n"));
    for other in
        ["ben,dam,E3,active,", "ben,dam,E3,Seconded,", "ben,dam,,active,", "ben berg,#REF!,E3,active,"]
    {
        assert!(with(other).is_empty(), "{other}");
    }
    assert_eq!(with("ben,dam,E9,active,"), ["ben"]);
}

#[test]
fn a_row_that_is_cut_off_names_no_leaver() {
    assert_eq!(
        leavers("status,device,mission,employee id\nTerminated,ana,ridge,E2\nTerminated,unit-1"),
        ["ana"]
    );
}

#[test]
fn only_ids_that_do_more_than_count_rows_rule_a_namesake_out() {
    let is_doubted = |file: &str| {
        let rows = read_roster(file.as_bytes(), &reading()).unwrap().rows;
        rows.iter().all(|it| it.device.may_be_namesake)
    };
    assert!(is_doubted("device,mission\nana,ridge\nben,dam\n"));
    assert!(is_doubted("id,device,mission\n1,ana,ridge\n2,ben,dam\n"));
    assert!(!is_doubted("id,device,mission\n1001,ana,ridge\n1002,ben,dam\n"));
}
