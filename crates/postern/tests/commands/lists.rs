//! Lists of phones as people paste them from mail and chat.

use serde_json::json;

use crate::support::Desk;

fn desk() -> Desk {
    let desk = Desk::with_devices(&[]);
    desk.write("roster.csv", "device,mission\namal,red\nJosé Ruiz,red\n1. Zug,red\nZug,red\nkim,red\n");
    desk.run("device import roster.csv --invites invites.csv").exits(0);
    desk
}

#[test]
fn titles_bullets_and_quotes_change_nothing_in_a_list() {
    let desk = desk();
    for pasted in [
        "Stolen phones:\namal\nJosé Ruiz\n",
        "Stolen on Monday, at the bridge:\n- amal\n\nAnd today:\n* José Ruiz\n",
        "• amal\n◦\tJosé Ruiz\n",
        "1. amal\n2) José Ruiz\n",
        "> Stolen phones:\n>\n> > - amal\n>José Ruiz\n",
        "'amal',\n‘José Ruiz’;\n",
        "- [x] «amal»\n– „José Ruiz“\n",
        "`amal`\n**José Ruiz**\n",
        "> device,why\n> amal,stolen\n>\n> José Ruiz,lost\n",
    ] {
        desk.write("list.txt", pasted);
        let hit = desk.json("revoke --file list.txt --dry-run");
        assert_eq!(
            (&hit["device_names"], &hit["edges"]),
            (&json!(["amal", "José Ruiz"]), &json!(0)),
            "{pasted}"
        );
    }
    for (pasted, name) in [("1. Zug", "1. Zug"), ("- 1. Zug", "1. Zug"), ("2. Zug", "Zug")] {
        desk.write("list.txt", pasted);
        assert_eq!(desk.json("revoke --file list.txt --dry-run")["device_names"], json!([name]));
    }
}

#[test]
fn no_line_of_a_list_is_passed_over_in_silence() {
    let desk = desk();
    for (pasted, words) in [
        ("amla\ndevice\nkim\n", "\"amal\""),
        ("- Jose Riuz\ndevice\nkim\n", "\"José Ruiz\""),
        ("kim\namal:\n", "\"amal\""),
    ] {
        desk.write("list.txt", pasted);
        desk.run("revoke --file list.txt --yes").exits(2).says(words);
    }
    assert!(desk.list("revocation list").is_empty());
    desk.write("list.txt", "Lost at sea\ndevice\nkim\n");
    desk.run("revoke --file list.txt --yes").exits(0).says("line 1: \"Lost at sea\"");
}

#[test]
fn either_apostrophe_finds_a_name_and_a_line_of_names_is_told_what_to_do() {
    let desk = Desk::with_devices(&[]);
    desk.write("roster.csv", "device,mission\nO'Brien,red\nN’Diaye,red\n");
    desk.run("device import roster.csv --invites invites.csv").exits(0);
    desk.write("list.txt", "- O’Brien\nN'Diaye\n");
    assert_eq!(desk.json("revoke --file list.txt --dry-run")["device_names"], json!(["O'Brien", "N’Diaye"]));
    desk.write("list.txt", "O'Brien, N’Diaye\n");
    desk.run("revoke --file list.txt --dry-run").exits(2).says("a line of its own");
}
