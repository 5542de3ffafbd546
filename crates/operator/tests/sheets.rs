//! A file as people save it gives the clean file's result, or a message with the line and the cause.

use postern_operator::sheet::{
    DeviceRow, Grants, Mapping, Problems, Reading, Target, Validity, as_text, read_list, read_roster,
};
use postern_operator::{DateOrder, authority_time};

fn read_devices(bytes: &[u8]) -> Result<Vec<DeviceRow>, Problems> {
    let mapping = Mapping::parse(b"column.notes = 'unread'\ncolumn.owner = 'unread'")?;
    read_roster(bytes, &Reading { mapping, ..Reading::at(jiff::Timestamp::UNIX_EPOCH) })?.into_devices()
}

fn roster(bytes: &[u8]) -> Vec<[String; 3]> {
    let rows = read_devices(bytes).unwrap_or_else(|error| panic!("{}: {error}", bytes.escape_ascii()));
    rows.into_iter().map(|row| [row.name, row.mission, row.zone]).collect()
}

fn read_targets(bytes: &[u8]) -> Result<Vec<Target>, Problems> {
    Ok(read_list(bytes)?.rows.concat())
}

fn read_titles(bytes: &[u8]) -> Result<Vec<Target>, Problems> {
    Ok(read_list(bytes)?.titles.into_iter().flat_map(|title| title.readings).collect())
}

fn assert_problem<T: std::fmt::Debug>(result: Result<T, Problems>, line: u64, cause: &str) {
    let problems = result.unwrap_err();
    assert!(problems.0[0].line == line && problems.0[0].message.contains(cause), "{problems}");
}

#[test]
fn saved_rosters_agree() {
    let clean = "device,mission,zone\nzoë,red,north\n007,blue,west\n";
    let expected = [["zoë", "red", "north"], ["007", "blue", "west"]];
    let utf16: Vec<u8> = format!("\u{feff}{clean}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert_eq!(roster(&utf16), expected);
    assert_eq!(roster(&utf16[2..]), expected);
    assert_eq!(roster(b"M\xe4rz\ndevice,mission,owner\na,red,J\xf6rg"), [["a", "red", ""]]);
    for saved in [
        "device,mission,zone\nzoë,red,north\nDEVICE,Mission,Zone\n007,blue,west\nZOË,Red,north\n",
        "| device | mission | zone |\n|---|:--|---|\n| “zoë” | red | north |\n| 007 | blue | west |\n",
        clean,
        "```csv\ndevice,mission,zone\nzoë,red,north\n007,blue,west\n```\n",
        "device,mission,zone\nzoe\u{308},red,north\n007,blue,west\n",
        "\u{feff}device;mission;zone\r\nzoë;red;north\r\n007;blue;west",
        "sep=;\ndevice;mission;zone;\nzoë;red;north;\n;;;\n'007;blue;west;\n",
        "Zone\tNotes\tDevice Name\tMISSION\rNorth\ta, b\tzoë\tred\rWEST\t\t=\"007\"\tblue\r",
        "Roster, March\n,,\n\n device , mission , zone \n zoë\u{a0}, \"red\" ,north\n\n007,blue,west\n\n",
        "device,mission,zone,notes\nzoë,red,north,\"two\nlines\"\n# spare\n007,blue,west\nzoë,red,north\n",
        "device,mission,zone\nzoë,red,north\n\u{feff}device,mission,zone\n007,blue,west\n",
    ] {
        assert_eq!(roster(saved.as_bytes()), expected, "{saved:?}");
    }
}

#[test]
fn doubtful_rosters_name_line_and_cause() {
    let cases: [(&[u8], u64, &str); 12] = [
        (b"device,mission\na,red\nMission,Device\nred,b", 3, "second header"),
        (b"device;mission\n3,56938E+14;red", 2, "rounded"),
        (b"", 1, "no header row"),
        (b"title\ndevice;colour\na;b", 2, "no column \"mission\""),
        (b"device,mission,Device\na,b,c", 1, "two columns"),
        (b"device,mission\r\n\r\n\r\na,\r\n", 4, "\"mission\" is empty"),
        (b"device,mission\nsmith, jo,red", 2, "under no heading"),
        (b"device,mission,notes\na,red,\"open\nb,red,\n", 2, "never closed"),
        (b"device,mission\na,red\nzo\xeb,red", 3, "not UTF-8"),
        (b"device,mission\na,red\nb,red\na,blue", 4, "line 2 has the same device"),
        (b"device,mission\na,#REF!", 2, "spreadsheet error"),
        (b"PK\x03\x04", 1, "workbook"),
    ];
    for (bytes, line, cause) in cases {
        assert_problem(read_devices(bytes), line, cause);
    }
}

#[test]
fn each_grant_has_a_length_or_an_end() {
    let rows =
        read_grants(b"From,To,Valid For,Valid Until\na,b,2 Days,\nb,a,,2027-03-21", None).unwrap().rows;
    assert_eq!(rows[0].validity, Validity::ForMs(2 * 86_400_000));
    assert_eq!(rows[1].validity, Validity::Until(authority_time("2027-03-21T00:00Z".parse().unwrap())));
    assert_eq!(read_grants(b"From;To;Valid for (days)\na;b;2", None).unwrap().rows[0], rows[0]);
    assert_problem(read_grants(b"from,to,valid_for,valid_until\na,b,2d,2027-03-21", None), 2, "keep one");
    assert_problem(read_grants(b"from,to,valid_for\na,b,2d\na,b,3d", None), 3, "another validity");
}

#[test]
fn the_order_of_day_and_month_is_never_guessed() {
    let file = "from,to,valid_until\na,b,01/02/2027\n";
    let end = |file: &str, order| read_grants(file.as_bytes(), order).map(|it| it.rows[0].validity);
    let day = |day: &str| Ok(Validity::Until(authority_time(format!("{day}T00:00Z").parse().unwrap())));
    assert_problem(end(file, None), 2, "--date-order");
    assert_eq!(end(file, Some(DateOrder::MonthFirst)), day("2027-01-02"));
    assert_eq!(end(&format!("{file}b,a,13/02/2027"), None), day("2027-02-01"));
    assert_problem(end(&format!("{file}b,a,13/02/2027\nb,c,02/13/2027"), None), 4, "another order");
}

#[test]
fn lists_to_revoke_need_no_header() {
    let expected = vec![
        Target::Device { line: 3, name: "a".into() },
        Target::Edge { line: 4, from: "b".into(), to: "c".into() },
    ];
    assert_eq!(read_targets(b"# lost\r\n\r\na\r\nb:c\r\n").unwrap(), expected);
    assert_eq!(read_targets(b"Lost\nDevice;From;To;Why\na;;;stolen\n;b;c;\n").unwrap(), expected);
    assert_problem(read_targets(b"a,red\n"), 1, "under no heading");
}

#[test]
fn whatever_stands_above_the_header_of_a_list_is_handed_back() {
    let device = |line, name: &str| Target::Device { line, name: name.into() };
    let edge = |line| Target::Edge { line, from: "b".into(), to: "c".into() };
    assert_eq!(read_titles(b"a\n# note\n\nb:c\ndevice\nd\n").unwrap(), [device(1, "a"), edge(4)]);
    assert_eq!(read_titles(b"x;a\nowner;device\ny;d\n").unwrap(), [device(1, "x"), device(1, "a")]);
    assert_eq!(read_titles(b",b,c\nwhy,from,to\n").unwrap(), [edge(1)]);
    assert_eq!(read_titles(b"a\nb:c\n").unwrap(), []);
}

#[test]
fn names_written_for_a_spreadsheet_come_back_the_same() {
    for name in ["=1+1", "+a", "-a", "@a", "'a", "plain"] {
        assert!(!as_text(name).starts_with(['=', '+', '-', '@']));
        assert_eq!(roster(format!("device,mission\n{},m", as_text(name)).as_bytes())[0][0], name);
    }
}

fn read_grants(bytes: &[u8], order: Option<DateOrder>) -> Result<Grants, Problems> {
    let mut mapping = Mapping::default();
    mapping.date_order = order;
    postern_operator::sheet::read_grants(bytes, &mapping, "2027-01-07T12:00Z".parse().unwrap())
}
