//! Rosters as directories and HR systems export them.

use postern_operator::sheet::{Field, Kind, Mapping, Problems, Reading, draft_mapping, read_roster};

fn today() -> Reading<'static> {
    Reading::at("2027-03-10T12:00Z".parse().unwrap())
}

fn mapped(mapping: &str) -> Reading<'static> {
    Reading { mapping: Mapping::parse(mapping.as_bytes()).unwrap(), ..today() }
}

/// With the mapping that is drafted for it, in which the operator leaves all that is open unread.
#[track_caller]
fn drafted(file: &str, given: &Mapping) -> Vec<String> {
    let draft = draft_mapping(file.as_bytes(), Kind::Roster, given).unwrap();
    read(file, &mapped(&draft.replace("\"?\"  # holds", "\"unread\" #"))).unwrap()
}

/// Each row as `name/id/mission`, where a leaver's mission is `-`.
fn read(file: &str, reading: &Reading) -> Result<Vec<String>, Problems> {
    let rows = read_roster(file.as_bytes(), reading)?.rows.into_iter().map(|row| row.device);
    Ok(rows
        .map(|it| format!("{}/{}/{}", it.name, it.person, if it.has_left { "-" } else { &it.mission }))
        .collect())
}

#[track_caller]
fn gives(file: &str, expected: &[&str]) {
    assert_eq!(read(file, &today()).unwrap(), expected);
}

#[track_caller]
fn stops(file: &str, line: u64, cause: &str) {
    let problems = read(file, &today()).unwrap_err();
    assert!(problems.0[0].line == line && problems.0[0].message.contains(cause), "{problems}");
}

#[test]
fn directories_are_read_by_their_logins() {
    let google = "First Name [Required],Last Name [Required],Email Address [Required],Org Unit Path [Required],\
                  Status [READ ONLY],Employee ID,Manager Email,Department,New Status [UPLOAD ONLY]\n\
                  A,S,a@x.test,/Field/Ridge,Active,7,m@x.test,ridge,\nB,S,b@x.test,/,Suspended,,,,\n";
    let gives = |file, expected: &[&str]| assert_eq!(drafted(file, &Mapping::default()), expected);
    gives(google, &["a@x.test/7/ridge", "b@x.test//-"]);
    let mut by_unit = Mapping::default();
    by_unit.choose(Field::Mission, "org unit path");
    assert_eq!(drafted(google, &by_unit)[0], "a@x.test/7/Field/Ridge");
    gives(
        "userPrincipalName,displayName,surname,mail,givenName,id,userType,department,accountEnabled,state\n\
         a@x.test,A S,S,,A,7cc0,Member,ridge,True,WA\nb@x.test,B S,S,,B,8dd1,Member,ridge,False,WA\n",
        &["a@x.test/7cc0/ridge", "b@x.test/8dd1/-"],
    );
    gives(
        "Block credential,Country/Region,Department,Display name,Object Id,User principal name\n\
         False,PT,ridge,A S,7cc0,a@x.test\nTrue,PT,ridge,B S,8dd1,b@x.test\n",
        &["a@x.test/7cc0/ridge", "b@x.test/8dd1/-"],
    );
}

#[test]
fn hr_systems_are_read_by_their_names_and_numbers() {
    gives(
        "\"Last name, First name\",Employee #,Status,Employment Status,Department,Termination Date,Work Email\n\
         \"Silva, Ana\",1,Active,Full-Time,ridge,0000-00-00,\n\"Berg, Ben\",2,Inactive,Terminated,ridge,01/02/2027,\n",
        &["Silva, Ana/1/ridge", "Berg, Ben/2/-"],
    );
    let posts = "All Workers\nEffective as of,03/10/2027\n\nEmployee ID,Worker,Supervisory Organization,Worker Status\n\
         1,Ana Silva (On Leave),Ridge (Cy Ode),On Leave\n2,Ben Berg (Terminated),,\n\
         3,Cy Ode,Old,Terminated\n3,Cy Ode,Harbour,Active\n";
    stops(posts, 7, "`row-per-post = true`");
    assert_eq!(
        read(posts, &mapped("row-per-post = true")).unwrap(),
        ["Ana Silva/1/Ridge (Cy Ode)", "Ben Berg/2/-", "Cy Ode/3/Harbour"],
    );
    gives("First name;Last name;Staff no.;Team\nAna;Silva;N/A;ridge\n", &["Ana Silva//ridge"]);
}

#[test]
fn no_word_for_a_leaver_is_passed_over() {
    gives(
        "device,mission,Status\na,m,ＴＥＲMINATED\nb,m,Full-Time\nhq,m,\nc,m,Not active\n",
        &["a//-", "b//m", "hq//m", "c//-"],
    );
    gives("device,mission,Status,Suspended\na,m,Active,yes\nb,m,Active,no\n", &["a//-", "b//m"]);
    stops("device,mission,Status\na,m,Ausgetreten\n", 2, r#"`word."Status"."Ausgetreten" = "left"`"#);
    stops("device,mission,Active Status\na,m,Yes\nb,m,\n", 3, r#"word."Active Status"."""#);
    stops("device,mission,Stand\na,m,Terminated\n", 1, r#"`column."Stand" = "unread"`"#);
    stops("device,mission,zone,Status\na,m,,Active\nb,m,we", 3, "middle of this row");
    let mut own = today();
    own.mapping.choose(Field::Status, "Stand");
    own.mapping.add_words(&["aktiv".into()], &["ausgetreten".into()]);
    assert_eq!(read("device,mission,Stand\na,m,Ausgetreten\nb,m,Aktiv\n", &own).unwrap(), ["a//-", "b//m"]);
}

#[test]
fn a_last_day_counts_once_it_is_over_unless_a_rehire_follows() {
    let head = "device,mission,Rehire date,Termination date\n";
    gives(
        &format!("{head}a,m,,2027-03-09\nb,m,,2027-03-10\nc,m,2026-05-01,2025-01-31\nd,m,,01/02/2027\n"),
        &["a//-", "b//m", "c//m", "d//-"],
    );
    stops(&format!("{head}a,m,,01/04/2027\n"), 2, "--date-order");
    gives(&format!("{head}a,m,31/01/2020,01/04/2027\n"), &["a//m"]);
    stops("device,mission,status,last day\na,m,active,2027-01-01\n", 2, "the status is active");
}

#[test]
fn a_word_for_a_missing_value_is_no_id_no_mission_and_no_last_day() {
    for id in ["TBD", "Pending", "NaN", "?", "\\N", "000"] {
        gives(&format!("name,mission,employee id\nEve Smith,m,{id}\n"), &["Eve Smith//m"]);
    }
    for day in ["NULL", "None", "9999-12-31", "12/31/9999", "31.12.9999 00:00"] {
        gives(&format!("name,mission,end date\na,m,{day}\n"), &["a//m"]);
    }
    for mission in ["N/A", "-", "NULL"] {
        let file = format!("name,department\na,{mission}\n");
        stops(&file, 2, "--skip-unassigned");
        assert_eq!(
            read(&file, &Reading { is_mission: &|_| true, ..today() }).unwrap(),
            [format!("a//{mission}")]
        );
    }
}

#[test]
fn a_cell_may_list_several_missions() {
    for cell in
        ["ridge; harbour", "ridge|harbour", "ridge, harbour", "ridge\nharbour", "ridge;harbour;ridge;"]
    {
        gives(&format!("device,missions\nhq,\"{cell}\"\n"), &["hq//ridge", "hq//harbour"]);
    }
    gives("device,department\na,\"Research, Development\"\nb,R&D\n", &["a//Research, Development", "b//R&D"]);
    gives("device,department\na,x\nb,y\nc,\"x, y\"\n", &["a//x", "b//y", "c//x", "c//y"]);
    stops("device,department\na,x\nc,\"x, y\"\n", 3, "one mission or several");
    stops("device,mission\na,x\nb,y\nc,x / y\n", 4, "\"x; y\"");
    gives("device,mission\na,\"x; y, z\"\n", &["a//x", "a//y", "a//z"]);
    for cell in ["x AND y", "x / y & x", "x y", "z; x+y", "x - y"] {
        stops(&format!("device,mission\na,x\nb,y\nc,{cell}\n"), 4, "one mission or several");
    }
    gives("device,department\na,x\nb,y\nc,x y\n", &["a//x", "b//y", "c//x y"]);
    let known = Reading { is_mission: &|name| name == "Ridge, north", ..today() };
    assert_eq!(read("device,mission\na,\"Ridge, north\"\n", &known).unwrap(), ["a//Ridge, north"]);
    stops("device,department\na,\n", 2, "--skip-unassigned");
    assert_eq!(read("device,department\na,\n", &mapped("skip-unassigned = true")).unwrap(), ["a//-"]);
}

#[test]
fn rows_of_one_name_are_one_person_only_if_nothing_speaks_against_it() {
    let rows = read_roster(b"name,id,mission\nAna,1,m\nANA,2,m\nBen,03,m\nBen,3,n\n", &today()).unwrap().rows;
    assert_eq!(Vec::from_iter(rows.iter().map(|row| row.device.has_namesake)), [true, true, false, false]);
    gives("device,mission\nhq,m\nhq,n\na,m\n", &["hq//m", "hq//n", "a//m"]);
    gives("Full name,Email,Team\nAna,a@x.test,m\nAna,a@x.test,n\n", &["Ana//m", "Ana//n"]);
    stops("Full name,Team\nAna,m\nAna,n\n", 3, "nothing shows");
    stops("name,email,mission\nAna,a@x.test,m\nAna,a2@x.test,n\n", 3, "differ in \"email\"");
    stops("name,Personalnummer,mission\nAna,11,m\nBen,12,m\nAna,13,m\n", 1, "Personalnummer");
    assert!(read("Wer,mission\nAna,m\nAna,n\n", &mapped("column.Wer = 'device'")).is_err());
    stops("name,mission,status\nAna,m,Terminated\nAna,n,Active\n", 3, "only one of them has left");
    stops("name,id,mission\nAna,1,m\nAna,,n\n", 3, "only one of them has an id");
    stops("name,id,mission\nAna,1,m\nBen,1,m\n", 3, "line 2 gives the id");
}

#[test]
fn a_leaver_under_a_heading_that_is_not_known_is_never_passed_over() {
    for (heading, stays, gone) in [("Employed", "yes", "no"), ("Date Terminated", "", "2027-01-02")] {
        gives(&format!("name,team,{heading}\na,red,{stays}\nb,red,{gone}\n"), &["a//red", "b//-"]);
    }
    stops("name,team,Employee Status Code\nb,red,T\n", 2, "nothing says what \"T\"");
}
