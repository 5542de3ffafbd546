//! Only what is understood means "stays", and every row of a file is accounted for.

use postern_operator::sheet::{
    Field, Mapping, Problems, Reading, Target, read_grants, read_list, read_roster,
};

fn today() -> Reading<'static> {
    Reading::at("2027-03-10T12:00Z".parse().unwrap())
}

fn mapped(mapping: &str) -> Reading<'static> {
    Reading { mapping: Mapping::parse(mapping.as_bytes()).unwrap(), ..today() }
}

/// As with `--active` and `--left`.
fn told(active: &[&str], left: &[&str]) -> Reading<'static> {
    let [active, left] = [active, left].map(|words| Vec::from_iter(words.iter().map(|it| it.to_string())));
    let mut reading = today();
    reading.mapping.add_words(&active, &left);
    reading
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
            "nothing says what",
        );
        stops(staying(&file("Status", "Active", status), &today()), 3, "nothing says what");
    }
    for status in ["ACTIVE", "On-leave", "Leave of Absence", "Part-time"] {
        assert_eq!(staying(&file("Status", "Active", status), &today()).unwrap(), ["a", "b"], "{status}");
    }
    let coded = told(&["1"], &[]);
    assert_eq!(staying(&file("Status code,Suspended", "1,0", "1,1"), &coded).unwrap(), ["a"]);
}

#[test]
fn a_column_is_explained_or_stops_the_run() {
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
        ("Login Enabled", "TRUE", "FALSE"),
        ("Last Date of Service", "", "2026-12-01"),
        ("Job Title", "Medic", "Medic (Terminated)"),
        ("Lage", "A", "T"),
        ("accountExpires", "0", "134400000000000000"),
        ("userAccountControl", "512", "514"),
        ("distinguishedName", "OU=Staff", "OU=Disabled"),
    ] {
        let line = format!("column.\"{heading}\" = \"unread\"");
        for file in [
            file(heading, a, b),
            file(&format!("Status,{heading}"), &format!("Active,{a}"), &format!("Active,{b}")),
        ] {
            stops(staying(&file, &today()), 1, &line);
            assert_eq!(staying(&file, &mapped(&line)).unwrap(), ["a", "b"]);
        }
    }
    stops(staying(&file("", "", "gone"), &today()), 3, "under no heading");
    let days = file("Termination Date,Last Day of Work", ",", ",2027-01-31");
    stops(staying(&days, &today()), 1, "Last Day of Work");
    let both = mapped("column.'Termination Date' = 'last-day'\ncolumn.'Last Day of Work' = 'last-day'");
    assert_eq!(staying(&days, &both).unwrap(), ["a"]);
    stops(staying(&file("Termination Date", "", ""), &both), 1, "no column \"Last Day of Work\"");
    let visa = mapped("column.'Status (Visa)' = 'unread'");
    assert_eq!(staying(&file("Status,Status (Visa)", "Active,B", "Terminated,B"), &visa).unwrap(), ["a"]);
}

#[test]
fn options_declare_what_a_mapping_does() {
    let mut chosen = today();
    chosen.mapping.choose(Field::Status, "Left");
    assert!(staying(&file("Left", "", "yes"), &chosen).is_err());
    chosen.mapping.add_words(&[], &["yes".into()]);
    assert_eq!(staying(&file("Left", "", "yes"), &chosen).unwrap(), ["a"]);
    assert_eq!(staying(&file("Left,Suspended", ",", ",yes"), &chosen).unwrap(), ["a"]);
    chosen.mapping.choose(Field::LastDay, "");
    chosen.mapping.choose(Field::Mission, "Cost Center");
    let file = file("Left,End date,Cost Center", ",,7", ",2027-01-31,8");
    assert_eq!(read_roster(file.as_bytes(), &chosen).unwrap().rows[1].device.mission, "8");
}

#[test]
fn a_directorys_numbers_codes_and_paths_say_who_has_left() {
    let directory = mapped(
        r#"column.accountExpires = "last-day"
        date.accountExpires = "filetime"
        column.userAccountControl = "status"
        word.userAccountControl.512 = "neutral"
        word.userAccountControl.514 = "left"
        column.dn = "status"
        word.dn."*OU=Staff*" = "neutral"
        word.dn."*OU=Disabled*" = "left""#,
    );
    let read = |b| {
        let a = "True,9223372036854775807,512,CN=a;OU=Staff";
        staying(&file("Enabled,accountExpires,userAccountControl,dn", a, b), &directory)
    };
    // An hour before now, and an hour after.
    for b in
        ["True,134491500000000000,512,OU=Staff", "True,0,514,OU=Staff", "True,0,512,OU=Disabled;OU=Staff"]
    {
        assert_eq!(read(b).unwrap(), ["a"], "{b}");
    }
    for b in ["True,0,512,CN=b;OU=Staff", "True,134491572000000000,512,OU=Staff"] {
        assert_eq!(read(b).unwrap(), ["a", "b"], "{b}");
    }
    for b in ["True,0,66050,OU=Staff", "True,0,512,OU=Gone", "True,0,,OU=Staff", "True,1.34E+17,512,OU=Staff"]
    {
        assert_eq!(read(b).unwrap_err().0[0].line, 3, "{b}");
    }
}

#[test]
fn a_count_in_another_unit_than_declared_does_not_pass_for_never() {
    let read =
        |form: &str, b| staying(&file("End date", "", b), &mapped(&format!("date.'End date' = '{form}'")));
    assert_eq!(read("unix", "1798761600").unwrap(), ["a"]);
    for never in ["253402300799", "9223372036854775807"] {
        assert_eq!(read("unix", never).unwrap(), ["a", "b"]);
    }
    for never in ["2650467743999999999", "9223372036854770000"] {
        assert_eq!(read("filetime", never).unwrap(), ["a", "b"]);
    }
    // That same day in milliseconds, as a file time, in digits, and in nanoseconds.
    for (form, b) in [
        ("unix", "1798761600000"),
        ("unix", "134432352000000000"),
        ("unix", "20270101000000"),
        ("filetime", "1798761600000000000"),
    ] {
        stops(read(form, b), 3, "too large");
    }
}

#[test]
fn only_the_year_9999_stands_for_never() {
    for never in
        ["9999-12-31 23:59:59.9999", "12/31/9999", "31-OCT-9999", "31.12.9999 00:00", "9999-12-31T00:00:00Z"]
    {
        assert_eq!(staying(&file("End date", "", never), &today()).unwrap(), ["a", "b"]);
    }
    assert_eq!(staying(&file("End date", "", "2026-12-31 23:59:59.9999"), &today()).unwrap(), ["a"]);
}

#[test]
fn a_day_that_may_stand_for_never_makes_no_leaver() {
    for day in ["1601-01-01", "1/1/1900", "1899-12-30", "1970-01-01T00:00:00Z", "0001-01-01", "01/01/00"] {
        let (file, line) = (file("End date", "", day), format!("word.\"End date\".\"{day}\" = \"neutral\""));
        stops(staying(&file, &today()), 3, &line);
        assert_eq!(staying(&file, &mapped(&line)).unwrap(), ["a", "b"]);
        assert_eq!(staying(&file, &mapped(&line.replace("neutral", "left"))).unwrap(), ["a"]);
    }
}

#[test]
fn a_status_in_a_name_or_a_unit_counts() {
    assert_eq!(
        staying("name,team\na,red\nANA SILVA (TERMINATED),red\nb [retired],red\n", &today()).unwrap(),
        ["a"]
    );
    stops(staying("name,team\nAna Silva - Terminated,red\n", &today()), 2, "has left");
    stops(staying("name,team\nAna Silva,Terminated staff\n", &today()), 2, "= \"left\"");
    stops(staying("name,org unit path\nAna Silva,/Disabled users\n", &today()), 2, "= \"left\"");
    assert_eq!(staying("name,team\na,red\nb,Alumni\n", &mapped("word.team.alumni = 'left'")).unwrap(), ["a"]);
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
    stops(staying("name,team,zone,id,status\nana,red,\",\",Terminated\n", &today()), 2, "quotation mark");
    let address = "name,team,zone,address\na,red,,\"1 Main St\nSpringfield, IL\"\n";
    assert_eq!(staying(address, &mapped("column.address = 'unread'")).unwrap(), ["a"]);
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
    stops(
        read_grants(b"a,b,30d\nfrom,to,valid_for\nhq,a,30d\n", &Mapping::default(), today().now),
        1,
        "above the header",
    );
    let titled = "Roster, March\nAs of,2027-03-01\nname,team\n#contact+name,#org\nhq,red\n";
    assert_eq!(staying(titled, &today()).unwrap(), ["hq"]);
    assert_eq!(
        staying("Run by,Jo,\nname,team,id\nhq,red,E1\n#van,#red,E2\n", &today()).unwrap(),
        ["hq", "#van"]
    );
    stops(
        read_grants(b"from,to,valid_until\na,b,31/12/99\n", &Mapping::default(), today().now),
        2,
        "in full",
    );
}

#[test]
fn a_file_that_stops_before_its_last_status_is_refused() {
    stops(staying(file("status", "Active", "").trim_end(), &today()), 3, "middle of this row");
    stops(staying("name,team,zone,Suspended\na,red,,\nb,red,", &today()), 3, "middle of this row");
    for cut in ["", "0", "01/0", "01/02/20"] {
        stops(staying(file("End date", "", cut).trim_end(), &today()), 3, "middle of this row");
    }
    assert_eq!(
        staying(file("End date", "", "").trim_end(), &mapped("no-final-line-break = true")).unwrap(),
        ["a", "b"]
    );
    let quoted = "name,team,End date\n\"a\",\"red\",\"\"\n\"b\",\"red\"";
    stops(staying(quoted, &today()), 3, "middle of this row");
    assert_eq!(staying(&format!("{quoted},\"\""), &today()).unwrap(), ["a", "b"]);
    stops(staying("name,team\na,red\nb,Alum", &mapped("word.team.Alumni = 'left'")), 3, "middle of this row");
    let codes = mapped("word.status.1 = 'active'\nword.status.12 = 'left'");
    stops(staying(file("status", "1", "1").trim_end(), &codes), 3, "middle of this row");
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
fn a_row_that_stays_outweighs_one_that_has_left_only_if_it_began_later() {
    let file = |rows: [&str; 2]| {
        format!("name,staff id,team,status,hire date,last day\na,E1,{}\na,E1,{}\n", rows[0], rows[1])
    };
    let rehire = ["red,Active,2027-02-01,", "red,Terminated,2020-01-31,2025-01-31"];
    assert_eq!(staying(&file(rehire), &today()).unwrap(), ["a"]);
    for (rows, line) in [
        (["red,Active,,", "red,Terminated,,"], 3),
        (["red,Terminated,,", "red,Active,,"], 2),
        (["red,Active,,", "blue,Terminated,,"], 3),
        (["red,Active,2025-01-31,", "blue,Terminated,2020-01-31,2027-02-01"], 3),
        (["red,Active,2025-01-31,", "red,Terminated,2020-01-31,last week"], 3),
        (["red,Terminated,2027-02-01,", "red,Active,2025-01-31,"], 2),
    ] {
        stops(staying(&file(rows), &today()), line, "--left \"a\"");
        assert_eq!(staying(&file(rows), &told(&["a"], &[])).unwrap(), ["a"]);
        assert!(staying(&file(rows), &told(&[], &["a"])).unwrap().is_empty());
    }
}

#[test]
fn a_rehire_does_not_bring_back_the_team_from_before_her_leaving() {
    let history = |first_team: &str| {
        let rows = ["Active,2018-01-31,", "Terminated,2018-01-31,2020-01-31"]
            .map(|it| format!("a,E1,{first_team},{it}\n"));
        format!(
            "name,staff id,team,status,hire date,last day\n{}a,E1,blue,Active,2024-01-31,\n",
            rows.concat()
        )
    };
    stops(staying(&history("red"), &today()), 3, "line 2, in which she stays");
    assert_eq!(staying(&history("red"), &mapped("row-per-post = true")).unwrap(), ["a", "a"]);
    assert_eq!(staying(&history("Blue"), &today()).unwrap(), ["a"]);
}

#[test]
fn a_last_day_before_the_first_may_be_a_withdrawn_hires() {
    for last in ["2027-02-15", "2026-06-15"] {
        let days =
            |heading: &str| file(&format!("{heading},Termination date"), ",", &format!("2027-03-01,{last}"));
        stops(staying(&days("Hire date"), &today()), 3, "never have started");
        assert_eq!(staying(&days("Hire date"), &told(&[], &["b"])).unwrap(), ["a"]);
        assert_eq!(staying(&days("Hire date"), &told(&["b"], &[])).unwrap(), ["a", "b"]);
        assert_eq!(staying(&days("Rehire date"), &today()).unwrap(), ["a", "b"]);
        let with_status =
            file("Status,Hire date,Termination date", "Active,,", &format!("Active,2027-03-01,{last}"));
        assert_eq!(staying(&with_status, &today()).unwrap(), ["a", "b"]);
    }
}

#[test]
fn an_address_of_several_lines_is_one_cell() {
    let address = "name,address,team\na,\"Flat 2\n1 Main St\nSpringfield, IL\",red\n";
    assert_eq!(staying(address, &mapped("column.address = 'unread'")).unwrap(), ["a"]);
    stops(
        staying(
            "name,address,team\na,\"1 Main St, red\nb, 2 Main St\",red\n",
            &mapped("column.address = 'unread'"),
        ),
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
    let year_first = mapped("date.'End date' = 'ymd'");
    for day in ["26-12-31", "26/12/31", "26.12.31", "27-02-28", "24-03-28"] {
        stops(staying(&file("End date", "", day), &today()), 3, r#"date."End date""#);
        assert_eq!(staying(&file("End date", "27-04-01", day), &year_first).unwrap(), ["a"], "{day}");
    }
    for (a, b) in
        [("21/03/2027", "26/12/25"), ("28/03/29", "05/03/19"), ("", "26/12/25"), ("3/28/29", "1/5/27")]
    {
        assert_eq!(staying(&file("End date", a, b), &today()).unwrap(), ["a"], "{a} and {b}");
    }
    stops(read_grants(b"from,to,until\na,b,27-05-31\n", &Mapping::default(), today().now), 2, "31 May 2027");
}

#[test]
fn a_name_behind_a_code_fence_is_not_passed_over() {
    let count = |list: &str| read_list(list.as_bytes()).unwrap().rows.len();
    assert_eq!(count("```ana\nben\n```\n"), 2);
    assert_eq!(count("```ana```\nben\n"), 2);
    assert_eq!(count("```text\nben\n```\n"), 1);
}

#[test]
fn a_grant_counts_only_if_all_of_its_row_is_explained() {
    let read = |heading: &str, a: &str, b: &str, mapping: &str| {
        let file = format!("from,to,valid_for,{heading}\nhq,a,30d,{a}\nhq,b,30d,{b}\n");
        read_grants(file.as_bytes(), &mapped(mapping).mapping, today().now)
            .map(|it| (it.rows.len(), it.ended))
    };
    for (heading, in_force, other) in [
        ("Status", "Active", "Revoked"),
        ("Status", "Active", "TBC"),
        ("Enabled", "TRUE", "FALSE"),
        ("Approved", "yes", "TBD"),
        ("Approved", "yes", ""),
        ("Valid from", "2027-03-10", "2036-06-01"),
        ("Start date", "1 March 2027", "TBD"),
    ] {
        assert_eq!(read(heading, in_force, other, "").unwrap_err().0[0].line, 3, "{heading}");
        assert_eq!(read(heading, in_force, in_force, ""), Ok((2, 0)), "{heading}");
    }
    for heading in ["Genehmigt", "Revoked on", "Approved by security", "Begin date", "Notes"] {
        stops(read(heading, "ja", "nein", ""), 1, &format!("column.\"{heading}\""));
    }
    let mapping = "column.Genehmigt = 'status'\nword.Genehmigt.ja = 'active'\nword.Genehmigt.nein = 'ended'";
    assert_eq!(read("GENEHMIGT", "Ja", "NEIN", mapping), Ok((1, 1)));
    stops(read("Genehmigt", "ja", "", mapping), 3, r#"word."Genehmigt"."" = "ended""#);
    stops(read("Genehmigt", "ja", "ja\nhq,a,30d,nein", mapping), 4, "line 2 has the same edge");
}

#[test]
fn a_grants_length_counts_from_its_start() {
    let read = |row: &str| {
        let file = format!("from,to,start date,days,end date\nhq,a,{row}\n");
        read_grants(file.as_bytes(), &Mapping::default(), today().now).map(|it| it.rows[0].validity)
    };
    assert_eq!(read("2026-01-01,30,"), read(",,2026-01-31"));
    assert_eq!(read("2027-03-01,30,"), read(",,2027-03-31"));
    assert_eq!(read("01/12/2026,,2027-03-31"), read(",,2027-03-31"));
    assert_eq!(read(",30,"), Ok(postern_admin::Validity::ForMs(30 * 86_400_000)));
    stops(read("01/12/2026,300,"), 2, "could be");
}

#[test]
fn a_last_day_with_a_time_ends_at_that_time() {
    let stays = |day| staying(&file("End date", "", day), &today()).unwrap().len() == 2;
    for day in ["2027-03-09T23:59:59Z", "2027-03-10 12:00", "10 Mar 2027 13:00 +02", "2027-03-10T00:00Z"] {
        assert!(!stays(day), "{day}");
    }
    for day in ["2027-03-10 12:01", "2027-03-10T11:00-02:00", "2027-03-10"] {
        assert!(stays(day), "{day}");
    }
    for exported_day in ["2027-03-10 00:00:00", "March 10 2027 12:00:00 AM"] {
        assert!(stays(exported_day), "{exported_day}");
    }
}

#[test]
fn a_leaver_is_not_back_before_her_rehire_unless_her_status_says_so() {
    let is_back = |status, day| {
        let file = file("Status,End date,Rehire date", "Active,,", &format!("{status},2027-01-31,{day}"));
        staying(&file, &mapped(r#"word."Status"."" = "neutral""#)).unwrap().len() == 2
    };
    assert!(is_back("", "2027-03-10") && is_back("", "2027-03-10T12:00Z") && is_back("Active", "2027-03-11"));
    assert!(!is_back("", "2027-03-10T12:01Z") && !is_back("", "2027-03-11"));
}

#[test]
fn no_grant_opens_before_its_start() {
    let read = |start: &str| {
        let file = format!("from,to,valid_from,valid_for\nhq,a,{start},8h\n");
        read_grants(file.as_bytes(), &Mapping::default(), today().now)
    };
    for start in ["2027-03-10T20:00:00Z", "2027-03-10 12:01", "2027-03-10T11:00-02:00", "2027-03-11"] {
        stops(read(start), 2, "grants at once");
    }
    for start in ["2027-03-10", "2027-03-10 12:00", "2027-03-11T00:00+13:00"] {
        assert_eq!(read(start).unwrap().rows.len(), 1, "{start}");
    }
}

#[test]
fn a_last_day_with_only_an_offset_counts_to_its_end_there() {
    let stays = |day| staying(&file("End date", "", day), &today()).unwrap().len() == 2;
    assert!(stays("2027-03-10-08:00") && stays("2027-03-10+02:00"));
    assert!(!stays("2027-03-09-08:00") && !stays("2027-03-10+13:00"));
}

#[test]
fn a_rehire_on_the_morning_of_the_last_day_has_not_followed_it() {
    let is_back = |day| {
        let file = file("End date,Rehire date", ",", &format!("2027-03-01,{day}"));
        staying(&file, &today()).unwrap().len() == 2
    };
    assert!(!is_back("2027-03-01 08:00") && !is_back("2027-03-01T17:00-08:00"));
    assert!(is_back("2027-03-02") && is_back("2027-03-02T08:00+09:00"));
}
