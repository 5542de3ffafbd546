//! Only what is understood means "stays", and every row of a file is accounted for.

use postern_operator::DateOrder;
use postern_operator::sheet::{Field, Problems, Reading, Target, read_grants, read_list, read_roster};

fn today() -> Reading<'static> {
    Reading::at("2027-03-10T12:00Z".parse().unwrap())
}

fn staying(file: &str, reading: &Reading) -> Result<Vec<String>, Problems> {
    let rows = read_roster(file.as_bytes(), reading)?.rows.into_iter().map(|row| row.device);
    Ok(rows.filter(|row| !row.has_left).map(|row| row.name).collect())
}

/// In which `a` stays, and `b` is on line 3.
fn file(headings: &str, a: &str, b: &str) -> String {
    format!("name,team,{headings}\na,red,{a}\nb,red,{b}\n")
}

#[track_caller]
fn stops<T: std::fmt::Debug>(result: Result<T, Problems>, line: u64, cause: &str) {
    let problems = result.unwrap_err();
    assert!(problems.0[0].line == line && problems.0[0].message.contains(cause), "{problems}");
}

#[test]
fn only_a_first_day_that_has_come_is_a_rehire() {
    for hired in ["15-Mar-98", "3/15/98", "15-Mar-65", "2027-06-01"] {
        let file = file("Hire date,Termination date", ",", &format!("{hired},05-Mar-27"));
        assert_eq!(staying(&file, &today()).unwrap(), ["a"], "{hired}");
    }
    stops(staying(&file("End date", "", "31-Dec-99"), &today()), 3, "in full");
}

#[test]
fn a_status_means_stays_only_if_all_of_it_is_understood() {
    for status in [
        "Terminated - Full Time",
        "No longer employed",
        "Ex-Employee",
        "T",
        "Formerly employed",
        "Probation failed",
        "2",
        "x",
    ] {
        stops(
            staying(&file("Status,accountEnabled", "Active,True", &format!("{status},True")), &today()),
            3,
            "--left",
        );
        stops(staying(&file("Status", "Active", status), &today()), 3, "--left");
    }
    for status in
        ["Active - Full Time", "On leave (paid)", "Leave of Absence", "Part-time", "Notice period", "TRUE"]
    {
        assert_eq!(staying(&file("Status", "Active", status), &today()).unwrap(), ["a", "b"], "{status}");
    }
    let coded = Reading { active: vec!["1".into()], ..today() };
    assert_eq!(staying(&file("Status code,Suspended", "1,0", "1,1"), &coded).unwrap(), ["a"]);
}

#[test]
fn a_column_that_may_say_who_has_left_is_read_or_stops_the_run() {
    for (heading, a, b) in [
        ("Left", "", "yes"),
        ("Account Disabled", "FALSE", "TRUE"),
        ("Ausgeschieden", "nein", "ja"),
        ("Weg", "", "✓"),
        ("Pay Status", "Active", "Terminated With Pay"),
        ("Sign-in status", "Allowed", "Blocked"),
        ("Date of Leave", "", "2027-01-31"),
        ("Display name", "A", "B (Terminated)"),
        ("No longer with company", "", "yes"),
        ("Austritt", "", "31.01.2027"),
        ("Contract until", "2028-01-01", "2027-01-31"),
        ("Stage", "Active", "Let go"),
        ("HR Emp. Status", "", "Q"),
        ("Notes", "", "left in January"),
    ] {
        let (file, unread) = (file(heading, a, b), vec![(Field::Unread, heading.to_owned())]);
        assert!(staying(&file, &today()).unwrap_err().to_string().contains("--column unread="), "{heading}");
        assert_eq!(staying(&file, &Reading { columns: unread, ..today() }).unwrap(), ["a", "b"]);
    }
    let chosen = Reading { columns: vec![(Field::Status, "Left".into())], ..today() };
    stops(staying(&file("Left", "", "yes"), &chosen), 3, "--left \"yes\"");
    let told = Reading { left: vec!["yes".into()], ..chosen };
    assert_eq!(staying(&file("Left", "", "yes"), &told).unwrap(), ["a"]);
    stops(staying(&file("Left,Suspended", ",", ",yes"), &told), 3, "\"Suspended\" is not read");
    let days = file("Termination Date,Last Day of Work", ",", ",2027-01-31");
    stops(staying(&days, &today()), 3, "--column last-day=");
    let columns = ["Termination Date", "Last Day of Work"].map(|it| (Field::LastDay, it.into())).into();
    assert_eq!(staying(&days, &Reading { columns, ..today() }).unwrap(), ["a"]);
    stops(staying(&file("Status,Account Active", "Active,True", "Active,False"), &today()), 2, "is not read");
    let visa = Reading { columns: vec![(Field::Unread, "Status (Visa)".into())], ..today() };
    assert_eq!(staying(&file("Status,Status (Visa)", "Active,B", "Terminated,B"), &visa).unwrap(), ["a"]);
}

#[test]
fn columns_about_other_things_make_no_difference() {
    let headings =
        "Remote,Date of birth,lastSignInDateTime,Manager,Days left,Probation End Date,Notes,Visa status,Seen";
    let b = "yes,1990-01-02,2027-01-02,Cy (Terminated),1,2020-01-01,has a spare,Expired,2020-01-01";
    assert_eq!(staying(&file(headings, "no,,,,12,,,,", b), &today()).unwrap(), ["a", "b"]);
}

#[test]
fn a_status_in_a_name_or_a_unit_counts() {
    assert_eq!(
        staying("name,team\na,red\nANA SILVA (TERMINATED),red\nb [retired],red\n", &today()).unwrap(),
        ["a"]
    );
    stops(staying("name,team\nAna Silva - Terminated,red\n", &today()), 2, "has left");
    stops(staying("name,team\nAna Silva,Terminated staff\n", &today()), 2, "--left");
}

#[test]
fn no_row_vanishes_between_two_quotation_marks() {
    for list in [
        "device\twhere\nana\tdepot\nben\t\"\ncarl\t\"\ndora\tgate\n",
        "device,where,when\nana,depot,1\nben,\",2\ncarl,\",3\n",
        "device,where\nana,depot\nben,\"the gate\ncarl,the hill\ndora,the dam\"\n",
        "where,device\ndepot,ana\n\",ben\n\",carl\n",
    ] {
        stops(read_list(list.as_bytes()), 3, "quotation mark");
    }
    stops(staying("name,team,a,b,status\nana,red,\",\",Terminated\n", &today()), 2, "quotation mark");
    let address = "name,team,zone,address\na,red,,\"1 Main St\nSpringfield, IL\"\n";
    assert_eq!(staying(address, &today()).unwrap(), ["a"]);
}

#[test]
fn a_list_hands_back_what_may_be_a_name_in_a_cell_that_is_not_read() {
    let passed_over = |list: &str| {
        let cells = read_list(list.as_bytes()).unwrap().passed_over.into_iter().flat_map(|it| it.readings);
        Vec::from_iter(
            cells.filter_map(|it| if let Target::Device { name, .. } = it { Some(name) } else { None }),
        )
    };
    assert_eq!(passed_over("Devices, lost today:\nana, ben\ncarl, dora\n"), ["ben", "dora"]);
    assert_eq!(passed_over("Device, stolen by Lena\nana, ben\n"), ["ben"]);
    assert_eq!(passed_over("device,reported by\nana,\"hq\nben\ncarl\"\n"), ["ben", "carl"]);
}

#[test]
fn rows_above_the_header_are_refused_and_titles_and_tags_are_not() {
    stops(staying("ana,blue\ndevice,mission\nhq,red\n", &today()), 1, "above the header");
    stops(read_grants(b"a,b,30d\nfrom,to,valid_for\nhq,a,30d\n", None, today().now), 1, "above the header");
    let titled = "Roster, March\nAs of,2027-03-01\nname,team\n#contact+name,#org\nhq,red\n";
    assert_eq!(staying(titled, &today()).unwrap(), ["hq"]);
    assert_eq!(
        staying("Run by,Jo,\nname,team,id\nhq,red,E1\n#van,#red,E2\n", &today()).unwrap(),
        ["hq", "#van"]
    );
    stops(read_grants(b"from,to,valid_until\na,b,31/12/99\n", None, today().now), 2, "in full");
}

#[test]
fn a_file_that_stops_before_its_last_status_is_refused() {
    stops(staying(file("status", "Active", "").trim_end(), &today()), 3, "middle of this row");
    stops(staying("name,team,x,Left\na,red,,\nb,red,", &today()), 3, "middle of this row");
    assert_eq!(staying(file("status", "Active", "Active").trim_end(), &today()).unwrap(), ["a", "b"]);
}

#[test]
fn a_status_that_is_missing_is_told_from_one_that_only_leavers_have() {
    for (a, lacks_status) in [("Active", true), ("", true), ("Terminated", false)] {
        let rows = read_roster(file("status", a, "").as_bytes(), &today()).unwrap().rows;
        assert_eq!(rows[1].device.lacks_status, lacks_status, "{a}");
    }
}

#[test]
fn the_further_columns_of_wide_exports_make_no_difference() {
    for (heading, a, b) in [
        ("Last Sign In [READ ONLY]", "Never logged in", "2027/01/02 10:00:00"),
        ("2sv Enrolled [READ ONLY]", "True", "False"),
        ("Change Password at Next Sign-In", "False", "True"),
        ("Advanced Protection Program enrollment", "False", "True"),
        ("onPremisesSyncEnabled", "", "True"),
        ("directorySynced", "No", "Yes"),
        ("createdDateTime", "", "2020-01-02T10:00:00Z"),
        ("invitationState", "", "Accepted"),
        ("userType", "Member", "Guest"),
        ("Employee Type", "Regular", "Fixed Term"),
        ("Time Type", "Full time", "Part time"),
        ("On Leave", "", "Yes"),
        ("Leave Type", "", "Parental"),
        ("Leave Status", "", "Approved"),
        ("Eligible For Re-hire", "", "Yes"),
        ("Employment Status: Date", "2019-01-02", "2020-01-02"),
        ("Status Effective Date", "", "2020-01-02"),
        ("Termination Reason", "", "N/A"),
        ("Emergency Contact", "", "Ex-wife"),
        ("Is Manager", "0", "1"),
        ("Dependents", "0", "1"),
        ("State", "OH", "IN"),
    ] {
        assert_eq!(staying(&file(heading, a, b), &today()), Ok(vec!["a".into(), "b".into()]), "{heading}");
    }
}

#[test]
fn a_few_codes_or_words_that_most_rows_share_may_be_a_status() {
    let file =
        |head: &str, most: &str, odd: &str| format!("{head}\na,red,{most}\nb,red,{odd}\nc,red,{most}\n");
    for (head, most, odd) in [
        ("name,team,Lage", "A", "T"),
        ("name,team,Situation", "en poste", "sorti"),
        ("name,team,Kennung", "", "AUS"),
        ("device,mission,K", "3", "0"),
        ("name,team,State", "A", "T"),
        ("name,team,State", "ACT", "TRM"),
        ("name,team,Employee Type", "FT", "TE"),
        ("name,team,Class", "3", "2"),
        ("name,team,accountEnabled,Lage", "True,A", "True,T"),
        ("name,team,status,Lage", "Full-Time,A", "Full-Time,T"),
        ("name,team,End date,Type", "2030-01-31,A", ",T"),
    ] {
        stops(staying(&file(head, most, odd), &today()), 3, "--column unread=");
    }
    for (head, most, odd) in [
        ("name,team,Employee Type", "Regular", "Fixed Term"),
        ("name,team,State", "OH", "IN"),
        ("name,team,State", "NSW", "Vic"),
        ("name,team,Employee Type", "FT", "PT"),
        ("name,team,Zone Group", "1", "2"),
        ("name,team,Size", "M", "XL"),
        ("name,team,accountEnabled,Suffix", "True,", "True,Jr"),
        ("name,team,accountEnabled,Salutation", "True,Mr", "True,Ms"),
        ("name,team,accountEnabled,Hobby", "True,chess", "True,rowing"),
        ("device,mission,Handset", "Pixel", "Galaxy"),
        ("name,team,status,Lage", "Active,A", "Active,T"),
    ] {
        assert_eq!(staying(&file(head, most, odd), &today()).unwrap(), ["a", "b", "c"], "{head}");
    }
}

#[test]
fn a_row_that_stays_outweighs_one_that_has_left_only_if_it_is_newer_or_about_another_post() {
    let file = |rows: [&str; 2]| {
        format!("name,staff id,team,status,effective\na,E1,{}\na,E1,{}\n", rows[0], rows[1])
    };
    for rows in [
        ["red,Terminated,", "red,Active,"],
        ["red,Active,2027-02-01", "red,Terminated,2025-01-31"],
        ["red,Active,", "blue,Terminated,"],
    ] {
        assert_eq!(staying(&file(rows), &today()).unwrap(), ["a"], "{rows:?}");
    }
    for (rows, line) in [
        (["red,Active,", "red,Terminated,"], 3),
        (["red,Active,", ",Terminated,"], 3),
        (["red;Red,Active,", "red,Terminated,"], 3),
        (["red,Active,2025-01-31", "blue,Terminated,2027-02-01"], 3),
        (["red,Terminated,2027-02-01", "red,Active,2025-01-31"], 2),
    ] {
        stops(staying(&file(rows), &today()), line, "--left \"a\"");
        assert_eq!(staying(&file(rows), &Reading { active: vec!["a".into()], ..today() }).unwrap(), ["a"]);
        assert!(staying(&file(rows), &Reading { left: vec!["a".into()], ..today() }).unwrap().is_empty());
    }
}

#[test]
fn a_last_day_just_before_the_first_may_be_a_withdrawn_hires() {
    let days = |heading: &str| file(&format!("{heading},Termination date"), ",", "2027-03-01,2027-02-15");
    stops(staying(&days("Hire date"), &today()), 3, "never have started");
    assert_eq!(staying(&days("Hire date"), &Reading { left: vec!["b".into()], ..today() }).unwrap(), ["a"]);
    assert_eq!(staying(&days("Rehire date"), &today()).unwrap(), ["a", "b"]);
}

#[test]
fn an_address_of_several_lines_is_one_cell() {
    let address = "name,address,team\na,\"Flat 2\n1 Main St\nSpringfield, IL\",red\n";
    assert_eq!(staying(address, &today()).unwrap(), ["a"]);
    stops(
        staying("name,address,team\na,\"1 Main St, red\nb, 2 Main St\",red\n", &today()),
        2,
        "quotation mark",
    );
}

#[test]
fn a_file_tells_which_columns_have_a_word_on_leavers() {
    for (headings, a, b, counts) in [
        ("End date", "", "2027-01-31", [1, 1]),
        ("End date", "", "", [0, 0]),
        ("Status,accountEnabled", "Active,True", "Active,False", [2, 1]),
        ("Status,accountEnabled", ",True", ",True", [1, 1]),
    ] {
        let rows = read_roster(file(headings, a, b).as_bytes(), &today()).unwrap().rows;
        assert_eq!(Vec::from_iter(rows.iter().map(|it| it.device.columns.len())), counts, "{headings}: {b}");
    }
}

#[test]
fn a_short_year_in_front_is_never_taken_for_the_day() {
    let year_first = Reading { date_order: Some(DateOrder::YearFirst), ..today() };
    for day in ["26-12-31", "26/12/31", "26.12.31", "27-02-28"] {
        stops(staying(&file("End date", "", day), &today()), 3, "--date-order ymd");
        assert_eq!(staying(&file("End date", "27-04-01", day), &year_first).unwrap(), ["a"], "{day}");
    }
    for (a, b) in
        [("21/03/27", "26/12/25"), ("28/03/27", "05/03/19"), ("", "26/12/25"), ("3/28/29", "1/5/27")]
    {
        assert_eq!(staying(&file("End date", a, b), &today()).unwrap(), ["a"], "{a} and {b}");
    }
    stops(read_grants(b"from,to,until\na,b,27-05-31\n", None, today().now), 2, "31 May 2027");
}

#[test]
fn an_everyday_word_excuses_no_column_that_speaks_of_standing() {
    for (heading, a, b) in [
        ("Term Effective Date", "", "2026-12-01"),
        ("Last Date of Service", "", "2026-12-01"),
        ("Effective To", "", "2026-12-01"),
        ("Final Pay Date", "", "2026-12-01"),
        ("Date de fin de service", "", "2026-12-01"),
        ("Active Volunteer", "Yes", "No"),
        ("Still with company", "Yes", "No"),
        ("In Service", "Yes", "No"),
        ("Sign-in allowed", "Yes", "No"),
        ("Login Enabled", "TRUE", "FALSE"),
        ("Job State", "Active", "Left"),
        ("Job Title", "Medic", "Medic (Terminated)"),
    ] {
        let problems = staying(&file(heading, a, b), &today()).expect_err(heading);
        assert!(problems.to_string().contains("--column unread="), "{problems}");
    }
}

#[test]
fn a_name_behind_a_code_fence_is_not_passed_over() {
    let count = |list: &str| read_list(list.as_bytes()).unwrap().rows.len();
    assert_eq!(count("```ana\nben\n```\n"), 2);
    assert_eq!(count("```ana```\nben\n"), 2);
    assert_eq!(count("```text\nben\n```\n"), 1);
}

#[test]
fn a_grant_that_has_ended_or_has_yet_to_begin_stops_the_run() {
    let read = |heading: &str, a: &str, b: &str| {
        let file = format!("from,to,valid_for,{heading}\nhq,a,30d,{a}\nhq,b,30d,{b}\n");
        read_grants(file.as_bytes(), None, today().now)
    };
    for (heading, in_force, other) in [
        ("Status", "Active", "Revoked"),
        ("Approval State", "Approved", "Pending"),
        ("Enabled", "TRUE", "FALSE"),
        ("Revoked on", "", "2027-01-02"),
        ("Valid from", "2027-03-10", "2036-06-01"),
        ("Approved", "yes", "TBD"),
        ("Approved", "yes", ""),
        ("Status", "Active", "TBC"),
        ("Allowed", "yes", "none"),
        ("Start date", "2026-12-01", "TBD"),
        ("Status on 1 Jan", "Active", "Paused"),
        ("Approved by security", "yes", "no"),
        ("Approved by", "J Smith", "pending"),
        ("Valid since", "2026-12-01", "2036-06-01"),
        ("Begin date", "2026-12-01", "2036-06-01"),
        ("Start time", "2026-12-01", "2036-06-01"),
        ("Access", "Active", "On hold"),
        ("Notes", "for the flood season", "Revoked"),
        ("Approval", "yes", "no"),
        ("Approval", "signed", "Pending"),
        ("In force", "yes", "no"),
        ("Access", "Active", "Revoked 3 Jan"),
        ("Outcome", "Approved", "Not yet approved"),
        ("Approved by security", "yes", ""),
        ("Approved by", "J Smith", "awaiting approval"),
    ] {
        stops(read(heading, in_force, other), 3, "delete the row");
        assert_eq!(read(heading, in_force, in_force).unwrap().rows.len(), 2, "{heading}");
    }
    for (heading, cell) in [
        ("Approved by", "J Smith"),
        ("Approved on", "2026-12-01"),
        ("Revoked", "-"),
        ("Start date", "01/12/2026"),
        ("Status", ""),
        ("Start time", "08:00"),
        ("Start location", "Depot 4"),
        ("Review date", "2036-06-01"),
    ] {
        assert_eq!(read(heading, cell, cell).unwrap().rows.len(), 2, "{heading}");
    }
    for (heading, one, other) in [
        ("Notes", "approved", "asked for by the depot"),
        ("Notes", "ok", ""),
        ("Ticket", "4711", "TBD"),
        ("Approved by", "J Smith", ""),
        ("Start date", "2026-12-01", ""),
        ("Granted", "2026-12-01", "2026-12-02"),
        ("Granted for", "flood season", "dam watch"),
        ("Effective until", "2036-12-31", "2036-12-31"),
        ("Notes", "approved", "new hire"),
        ("Notes", "approved", ""),
        ("Start km", "0", "12"),
        ("Shift start", "08:00", "TBD"),
        ("Approved by", "J Smith", "unknown"),
    ] {
        assert_eq!(read(heading, one, other).unwrap().rows.len(), 2, "{heading}");
    }
    assert!(read("Valid since", "2026-12-01", "next month").is_err());
}

#[test]
#[should_panic(expected = "she stays")]
fn a_lone_old_date_with_a_short_year_in_front_keeps_no_leaver_in_the_open_bug_roster_23() {
    assert_ne!(
        staying(&file("End date", "", "24-03-28"), &today()),
        Ok(vec!["a".into(), "b".into()]),
        "she stays"
    );
}
