//! Mappings, as they are drafted and as people mend them.

use postern_operator::sheet::{Kind, Mapping, Problems, Reading, draft_mapping, read_roster};

fn draft(file: &str) -> String {
    draft_mapping(file.as_bytes(), Kind::Roster, &Mapping::default()).unwrap()
}

fn staying(file: &str, mapping: &str) -> Result<Vec<String>, Problems> {
    let mapping = Mapping::parse(mapping.as_bytes())?;
    let reading = Reading { mapping, ..Reading::at("2027-03-10T12:00Z".parse().unwrap()) };
    let rows = read_roster(file.as_bytes(), &reading)?.rows.into_iter().map(|row| row.device);
    Ok(rows.filter(|row| !row.has_left).map(|row| row.name).collect())
}

#[test]
fn a_draft_leaves_open_what_it_does_not_know_and_runs_only_once_that_is_settled() {
    let file =
        "Name,Team,Job Title,Login Enabled,Status,End date\na,red,Medic,yes,A,\nb,red,Cook,no,T,01/02/2027\n";
    let draft = draft(file);
    assert_eq!(
        Vec::from_iter(draft.lines().filter(|it| !it.starts_with('#') && !it.is_empty())),
        [
            r#"column."Name" = "device""#,
            r#"column."Team" = "mission""#,
            r#"column."Job Title" = "unread""#,
            r#"column."Login Enabled" = "?"  # holds ["no", "yes"]"#,
            r#"column."Status" = "status""#,
            r#"word."Status"."A" = "?""#,
            r#"word."Status"."T" = "?""#,
            r#"column."End date" = "last-day""#,
            r#"date."End date" = "?""#,
        ]
    );
    assert_eq!(staying(file, &draft).unwrap_err().0.len(), 4);
    let settle = |draft: String, answer| draft.replacen("= \"?\"", &format!("= \"{answer}\""), 1);
    let settled = ["unread", "active", "left", "dmy"].into_iter().fold(draft, settle);
    assert_eq!(staying(file, &settled).unwrap(), ["a"]);
    let respelled =
        format!("All staff\n\n{}", file.to_uppercase().replace(',', ";").replace('\n', "\r\n;;\r\n"));
    assert_eq!(staying(&respelled, &settled).unwrap(), ["A"]);
}

#[test]
fn a_draft_sets_no_column_aside_that_speaks_of_leaving() {
    let stayers = String::from_iter((0..100).map(|it| format!("u{it},User {it},red,Medic,Room {it}\n")));
    for leaver in ["Ana (Terminated),red,Medic,", "Ana,red,Medic - RESIGNED,", "Ana,red,Medic,Disabled Users"]
    {
        let file =
            format!("userPrincipalName,displayName,department,jobTitle,office\n{stayers}ana,{leaver}\n");
        let draft = draft(&file);
        assert_eq!(draft.matches("= \"unread\"").count(), 2, "{draft}");
        assert!(staying(&file, &draft).is_err());
    }
}

#[test]
fn a_draft_finds_a_header_that_it_does_not_understand() {
    let draft = draft("Personal, Stand März\nMitarbeiter;Abteilung;Austritt\nAna;Grat;\n");
    assert_eq!(draft.matches("= \"?\"").count(), 3);
    assert!(draft.contains(r#"column."Abteilung" = "?"  # holds ["Grat"]"#), "{draft}");
}

#[test]
fn a_draft_does_not_vouch_for_ids_that_may_count_rows() {
    for (id, may_count) in [("1", true), ("4101", false)] {
        let file = format!("name,team,staff no\na,red,{id}\n");
        let mapping = Mapping::parse(draft(&file).as_bytes()).unwrap();
        let roster = read_roster(file.as_bytes(), &Reading { mapping, ..Reading::at(Default::default()) });
        assert_eq!(roster.unwrap().rows[0].device.has_row_number, may_count);
    }
}

#[test]
fn the_line_that_a_problem_gives_can_be_added_whatever_the_file_holds() {
    for text in ["Lage", "a.b", "it's \"\"so\"\" \\ #1", "two\nlines", "状態"] {
        let file = format!("name,team,status,\"{text}\"\na,red,Active,\nb,red,\"{text}\",\n");
        let mut mapping = String::new();
        for _ in 0..2 {
            let problems = staying(&file, &mapping).unwrap_err();
            mapping += &format!("{}\n", problems.0[0].message.split('`').nth(1).unwrap());
        }
        assert_eq!(staying(&file, &mapping).unwrap(), ["a"], "{mapping}");
    }
}

#[test]
fn a_slip_in_a_mapping_is_named() {
    for (mapping, cause) in [
        ("\ncolum.Lage = 'status'", "line 2: unknown field `colum`"),
        ("column.Lage = 'stat'", "write one of device"),
        ("column.Lage = 'status'\ncolumn.LAGE = 'unread'", "another spelling"),
        ("column.Lage = 'unread'\nword.Lage.T = 'left'", "count only with"),
        ("column.Lage = 'valid-for'", "this kind of file"),
        ("column.Lage = 'mission'\ncolumn.team = 'mission'", "two columns"),
    ] {
        let problems = staying("name,team,Lage\na,red,T\n", mapping).unwrap_err();
        assert!(problems.to_string().contains(cause), "{problems}");
    }
}

#[test]
fn a_mapping_with_letters_that_cannot_be_read_is_refused() {
    let saved =
        |letter: &[u8]| [b"column.DN = 'status'\nword.DN.'*OU=D", letter, b"parts*' = 'left'\n"].concat();
    // The second is what a caller of the admin API sends who has decoded the first as UTF-8.
    for letter in [b"\xe9", "\u{fffd}".as_bytes()] {
        let problems = Mapping::parse(&saved(letter)).unwrap_err();
        assert!(problems.0[0].line == 2 && problems.0[0].message.contains("UTF-8"), "{problems}");
    }
    Mapping::parse(&saved("é".as_bytes())).unwrap();
}

#[test]
fn a_job_title_makes_a_lead_and_an_office_a_zone() {
    let file = "Name,Team,Title,Office\na,red,TEAM LEADER,Nairobi\nb,red,Field Coordinator,Goma Camp 2\n\
                c,red,Assistant Coordinator,west\nd,red,yes,\n";
    let lines = r#"
        lead."Team Leader" = "yes"
        lead."*Coordinator*" = "yes"
        lead."*Assistant Coordinator*" = "no"
        zone."Nairobi" = "North"
        zone."*Goma*" = "south"
    "#;
    let read = |mapping: &str| {
        let mapping = Mapping::parse(mapping.as_bytes())?;
        let reading = Reading { mapping, ..Reading::at("2027-03-10T12:00Z".parse().unwrap()) };
        let rows = read_roster(file.as_bytes(), &reading)?.rows.into_iter();
        Ok::<_, Problems>(
            rows.map(|it| format!("{}/{}", it.leads.unwrap(), it.device.zone)).collect::<Vec<_>>(),
        )
    };
    let mapping = format!("column.Title = 'lead'\ncolumn.Office = 'zone'\n{lines}");
    assert_eq!(read(&mapping).unwrap(), ["true/north", "true/south", "false/west", "false/"]);
    assert_eq!(
        read(&format!("{mapping}zone.'*' = 'east'")).unwrap()[1..],
        ["true/south", "false/east", "false/east"]
    );
    let unread = read(&format!("column.Title = 'unread'\ncolumn.Office = 'unread'\n{lines}")).unwrap_err();
    assert_eq!(unread.0.len(), 2, "lines that no column uses would make nobody a lead");
    assert!(read(&format!("{mapping}lead.Cook = 'maybe'")).unwrap_err().0[0].message.contains("yes, no"));
}

#[test]
fn a_row_that_only_lacks_a_mission_is_told_from_a_leavers() {
    let file = "Name,Team,Status\na,red,active\nb,,active\nc,,terminated\nd (terminated),,\n";
    let mapping = Mapping::parse(b"skip-unassigned = true").unwrap();
    let reading = Reading { mapping, ..Reading::at("2027-03-10T12:00Z".parse().unwrap()) };
    let rows = read_roster(file.as_bytes(), &reading).unwrap().rows.into_iter().map(|it| it.device);
    assert_eq!(Vec::from_iter(rows.filter(|it| it.is_unassigned).map(|it| it.name)), ["b"]);
}
