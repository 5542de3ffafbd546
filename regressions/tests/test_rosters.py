"""Rosters and lists that are misread, and people who are taken for each other."""

import time

import pytest

from harness.command import utc
from harness.network import side_by_side

bug = pytest.mark.bug

STAYERS = ["E100,Base,ridge", "E101,Ben Okoro,ridge", "E102,Cy Tran,ridge"]
LENA = "Lena Berg,finance,9001"


def cells_that_keep_a_leaver(net, control, columns, staying, leaving, options=()):
    """Of the cells in `leaving`, those with which a sync exits 0 and Ana goes on collecting.

    A control's files must be taken, with those options, and keep her in while she stays.
    """

    def roster(cells):
        rows = (f"{row},{staying}" for row in STAYERS)
        return [f"Employee ID,Name,Department,{columns}", *rows, f"E200,Ana Silva,ridge,{cells}"]

    plain = ["Employee ID,Name,Department", *STAYERS, "E200,Ana Silva,ridge"]
    net.enrol(*plain)
    net.op("mission", "set", "ridge", "--talk", "all")
    kept = []
    for cells in leaving:
        net.sync(*plain, options=["--same-people"])
        if control:
            net.sync(*roster(staying), options=options)
            net.order("Base", "ridge", "while she stays")
            assert net.recv("Ana Silva").texts == ["while she stays"]
        synced = net.sync(*roster(cells), options=options if control else (), must=control)
        net.order("Base", "ridge", cells)
        if cells in net.recv("Ana Silva").texts and synced.code == 0:
            kept.append(cells)
    return kept


@bug("roster-1")
def test_a_two_digit_hire_year_is_no_rehire(net, control):
    hired, gone = "15-Mar-1998" if control else "15-Mar-98", utc(time.time() - 5 * 86400, "%d-%b-%y")
    assert not cells_that_keep_a_leaver(net, control, "Hire Date,Termination Date", f"{hired},", [f"{hired},{gone}"])


@bug("roster-2")
def test_a_word_for_leaving_counts_beside_an_enabled_account(net, control):
    words = ["Terminated - Full Time", "Terminated with notice", "No longer employed", "Ex-Employee", "Fired", "T"]
    leaving = [f"{word},True" for word in (["Terminated"] if control else words)]
    assert not cells_that_keep_a_leaver(net, control, "Employment Status,accountEnabled", "Active,True", leaving)


@bug("roster-2")
def test_a_phrase_for_leaving_is_not_read_as_active(net, control):
    phrases = ["Formerly employed", "Previously employed", "Contractor - Termed", "Probation failed"]
    assert not cells_that_keep_a_leaver(net, control, "Status", "Active", ["Terminated"] if control else phrases)


@bug("roster-3")
def test_every_column_of_last_days_counts(net, control):
    gone = utc(time.time() - 40 * 86400, "%Y-%m-%d")
    columns = "Termination Date,Last Day of Work,Contract End Date"
    declared = [f"--column=last-day={heading}" for heading in columns.split(",")]
    assert not cells_that_keep_a_leaver(net, control, columns, ",,", [f",{gone},", f",,{gone}"], declared)


@bug("roster-3")
def test_yes_under_left_does_not_mean_stays(net, control):
    head, rows = "name,department,employee id", ["Lena Berg,ridge,9001", "Ana Silva,ridge,1001"]
    net.enrol(head, *rows)
    net.op("mission", "set", "ridge", "--talk", "all")
    for column in ["Terminated"] if control else ["Left", "Offboarded", "Account Disabled"]:
        for options in [(), ("--column", f"status={column}")]:
            net.sync(head, *rows, options=["--same-people"])
            synced = net.sync(f"{head},{column}", f"{rows[0]},", f"{rows[1]},yes", options=options, must=False)
            text = f"{column} {options}"
            net.order("Lena Berg", "ridge", text, must=False)
            assert synced.code or text not in net.recv("Ana Silva").texts


@bug("roster-4")
def test_ditto_marks_hide_no_device_of_a_list(net, control):
    net.add("hq", "ana", "ben", "carl", "dora")
    net.grant("hq", "carl")
    net.send("hq", "carl", "last night's orders")
    ditto = "same" if control else '"'
    rows = ["device\twhere", "ana\tcheckpoint 4", f"ben\t{ditto}", f"carl\t{ditto}", "dora\tthe depot"]
    revoked = net.op("revoke", "--file", net.sheet("stolen.tsv", *rows), "--yes", must=control)
    assert revoked.code or not net.recv("carl").texts


def collects_finances_orders(net, phone):
    net.order("Lena Berg", "finance", "finance's orders", "--timeout", "3s", must=False)
    return net.recv(phone).texts


@bug("roster-5")
@pytest.mark.parametrize(
    ("row", "options"), [("Ana Silva,finance,2002,Pre-hire", ()), ("Ana Silva,,2002,Active", ["--skip-unassigned"])]
)
def test_a_future_hire_gives_no_id_to_a_leavers_phone(net, control, row, options):
    net.enrol("name,department", "Lena Berg,finance", "Ana Silva,ridge")
    net.op("mission", "set", "finance", "ridge", "--talk", "all")
    net.sync("name,department", "Lena Berg,finance")
    head, lena = "name,department,employee id,status", f"{LENA},Active"
    net.sync(head, lena)
    if not control:
        net.sync(head, lena, row, options=options, must=False)
    net.sync(head, lena, "Ana Silva,finance,2002,Active", must=False)
    assert not collects_finances_orders(net, "Ana Silva")


@bug("roster-5")
def test_a_future_hire_hides_no_reused_id(net, control):
    head, lena = "name,department,employee id,status", f"{LENA},Active"
    net.enrol(head, lena, "Ana Silva,ridge,1002,Active")
    net.op("mission", "set", "finance", "ridge", "--talk", "all")
    net.sync(head, lena)
    if not control:
        net.sync(head, lena, "Rui Silva,finance,1002,Pre-hire", must=False)
    net.sync(head, lena, "Rui Silva,finance,1002,Active", must=False)
    assert not collects_finances_orders(net, "Ana Silva")


@bug("roster-6")
def test_a_hire_with_someones_former_name_does_not_share_her_phone(net, control):
    head = "name,department,employee id"
    net.enrol(head, LENA, "Ana Silva,ridge,1001")
    net.op("mission", "set", "finance", "ridge", "--talk", "all")
    ana = "Ana Silva,ridge,1001" if control else "Ana Costa,ridge,1001"
    net.sync(head, LENA, ana)
    net.sync(head, LENA, ana, "Ana Silva,finance,TBD", must=False)
    assert not collects_finances_orders(net, "Ana Silva")


NAMESAKES = ["name,team,employee id", "hq,ridge,9000", "Ana Silva,ridge,1001", "Ana Silva,ridge,1002"]


def hire_namesakes(net):
    net.enrol(*NAMESAKES[:3])
    net.enrol(*NAMESAKES)
    net.op("mission", "set", "ridge", "--talk", "all")


@bug("roster-7")
def test_revoke_wants_the_id_though_one_namesake_has_left(net, control):
    hire_namesakes(net)
    net.sync(*NAMESAKES[:2], NAMESAKES[3 if control else 2], options=("--max-ended", "4"))
    assert net.op("revoke", "--device", "Ana Silva", "--yes", must=False).code


@bug("roster-7")
def test_discard_picks_no_namesake(net, control):
    hire_namesakes(net)
    net.send("Ana Silva", "hq", "a true report")
    net.send("Ana Silva (1002)", "hq", "a thief's report")
    net.op("revoke", "--device", "Ana Silva (1001)", "Ana Silva (1002)", "--yes")
    time.sleep(2)
    net.op("quarantine", "discard", "--device", "Ana Silva (1002)" if control else "Ana Silva", "--yes", must=False)
    net.op("quarantine", "release", "--device", "Ana Silva (1001)", "--before", "now", "--yes", must=False)
    assert "a true report" in net.recv("hq").texts


@bug("roster-8")
def test_a_namesake_does_not_bring_a_leavers_phone_back(net, control):
    staff = ["name,mission" if control else "device,mission", "hq,ridge"]
    staff += ["Ben Okafor,ridge", "Cho Lin,ridge", "Dev Rao,ridge", "Eva Marsh,ridge"]
    net.enrol(*staff, "Ana Silva,ridge")
    net.op("mission", "set", "ridge", "--talk", "all")
    net.send("hq", "Ana Silva", "last night's orders")
    net.sync(*staff)
    assert not net.recv("Ana Silva").texts
    net.sync(*staff, "Ana Silva,ridge", must=False)
    net.send("hq", "Ana Silva", "for the new Ana", "--timeout", "8s", must=False)
    assert not net.recv("Ana Silva").texts


@bug("roster-9")
def test_a_file_cut_before_its_last_status_brings_no_leaver_back(net, control):
    head, lena, ana = "name,department,employee id,status", "Lena Berg,ridge,9001,Active", "Ana Silva,ridge,1001,"
    net.enrol(head, lena, f"{ana}Active")
    net.op("mission", "set", "ridge", "--talk", "all")
    net.send("Lena Berg", "Ana Silva", "orders")
    net.sync(head, lena, f"{ana}Terminated")
    (net.root / "cut.csv").write_text(f"{head}\n{lena}\n{ana[:-1] if control else ana}")
    net.op("device", "sync", "cut.csv", "--yes", must=False)
    assert not net.recv("Ana Silva").texts


@bug("roster-10")
def test_a_relisted_lead_gets_her_edges_back(net, control):
    head = "name,department,employee id"
    rows = ["Lena Berg,ridge,9001", "Ana Silva,ridge,1001", "Ben Ode,harbour,1002", "Cat Poe,harbour,1003"]
    net.enrol(head, *rows)
    net.op("mission", "join", "ridge", "Lena Berg", "--lead")
    net.op("mission", "set", "ridge", "--talk", "leads")
    net.send("Ana Silva", "Lena Berg", "report", "--valid-for", "7d")
    net.sync(head, *(row for row in rows if row != rows[1 if control else 0]))
    net.sync(head, *rows)
    assert net.recv("Lena Berg").texts == ["report"]


@bug("roster-10")
def test_an_import_does_not_drop_the_lead_column(net, control):
    file = net.sheet("roster.csv", "device,mission,lead", "hq,ridge,yes", "ana,ridge,no")
    done = net.op("device", *(("sync", "--yes") if control else ("import",)), file, must=False)
    if done.code == 0:
        leads = net.op("mission", "set", "ridge", "--talk", "leads").last["missions"][0]["leads"]
        assert leads or "lead" in done.errors


@bug("roster-11")
def test_the_date_order_holds_for_dotted_dates(net, control):
    net.import_devices("hq,ridge", "ana,ridge")
    year = time.gmtime().tm_year + (time.gmtime().tm_mon >= 3)
    file = net.sheet(
        "grants.csv", "from,to,valid_until", f"hq,ana,{('/' if control else '.').join(['03', '11', str(year)])}"
    )
    if net.op("grant", "import", file, "--date-order", "mdy", must=control).code == 0:
        assert utc(net.op("grant", "list").last["expires_at"] / 1000, "%F") == f"{year}-03-11"


@bug("roster-12")
def test_narrowing_a_mistyped_mission_makes_none(net, control):
    net.import_devices("hq,ridge", "ana,ridge")
    net.op("mission", "set", "ridge", "--talk", "all")
    narrowed = net.op("mission", "set", "ridge" if control else "rigde", "--talk", "none", must=control, meant=True)
    assert narrowed.code or [mission["talk"] for mission in net.op("mission", "list").records] == ["none"]


@bug("roster-13")
def test_a_reused_id_with_a_new_hire_date_is_no_rename(net, control):
    staff = ["Employee ID,Name,Department,Hire Date", *(f"{row},2019-03-04" for row in STAYERS)]
    net.enrol(*staff, "E200,Ana Silva,ridge,2020-05-06")
    net.op("mission", "set", "ridge", "--talk", "all")
    hire = f"{'E207' if control else 'E200'},Ana Costa,ridge,{utc(time.time() - 86400, '%F')}"
    if net.sync(*staff, hire, must=control).code == 0:
        net.order("Base", "ridge", "today's orders", "--timeout", "5s", must=False)
        assert not net.recv("Ana Silva").texts


@bug("roster-14")
def test_look_alike_missions_that_are_added_at_once_do_not_both_pass(net, control):
    pairs = [(f"Ian {n}", f"lan {n}") for n in range(40)]
    for pair in pairs:
        additions = [("device", "add", f"phone {side} of {pair[0]}", "--mission", pair[side]) for side in (0, 1)]
        side_by_side(lambda words: net.op(*words, must=False), additions, 1 if control else 2)
    listed = {mission["name"] for mission in net.op("mission", "list").records}
    assert not [pair for pair in pairs if set(pair) <= listed]


@bug("roster-12")
def test_a_title_with_a_comma_hides_no_device_of_a_list(net, control):
    net.add("hq", "ana", "ben")
    net.grant("hq", "ben")
    net.send("hq", "ben", "last night's orders")
    rows = ["Lost today:", "ana", "ben"] if control else ["Devices, lost today:", "ana, ben"]
    revoked = net.op("revoke", "--file", net.sheet("stolen.txt", *rows), "--yes", must=control)
    assert revoked.code or not net.recv("ben").texts


@bug("roster-12")
def test_a_status_behind_a_name_counts_in_any_case(net, control):
    head = "Employee ID,Name,Department"
    net.enrol(head, *STAYERS, "E200,Ana Silva,ridge")
    marked = "Ana Silva (Terminated)" if control else "ANA SILVA (TERMINATED)"
    assert net.sync(head, *STAYERS, f"E200,{marked},ridge").last["leavers"] == 1


@bug("roster-12")
def test_a_row_of_tags_is_no_device(net, control):
    assert net.sync("name,team", *([] if control else ["#contact+name,#org"]), "Ana Silva,ridge").last["added"] == 1


@bug("roster-17")
def test_rows_above_the_header_do_not_vanish(net, control):
    rows = ["device,mission", "ana,ridge", "hq,ridge"]
    done = net.op("device", "import", net.sheet("roster.csv", *(rows if control else sorted(rows))), must=control)
    assert done.code or done.last["added"] == 2


@bug("roster-12")
def test_a_cell_of_known_missions_makes_no_new_one(net, control):
    rows = ["device,mission", "ana,finance", "ben,ridge", "cy,dam"]
    net.sync(*rows, 'hq,"finance; ridge; dam"' if control else 'hq,"finance; ridge, dam"')
    assert {mission["name"] for mission in net.op("mission", "list").records} == {"finance", "ridge", "dam"}


@bug("roster-15")
def test_a_file_cut_in_its_last_name_moves_no_phone(net, control):
    rows = ["mission,device", "dam-1,unit-1", "dam-12,unit-12"]
    net.enrol(*rows)
    (net.root / "cut.csv").write_text("\n".join(rows)[: None if control else -1])
    synced = net.op("device", "sync", "cut.csv", "--yes", must=control)
    assert synced.code or synced.last["joined"] == 0


@bug("roster-16")
def test_an_empty_status_column_brings_no_leaver_back(net, control):
    head, lena, ana = "name,department,employee id,status", "Lena Berg,ridge,9001,", "Ana Silva,ridge,1001,"
    net.enrol(head, f"{lena}Active", f"{ana}Active")
    net.op("mission", "set", "ridge", "--talk", "all")
    net.send("Lena Berg", "Ana Silva", "orders")
    whole = [f"{lena}Active", f"{ana}Terminated"]
    net.sync(head, *whole)
    net.sync(head, *(whole if control else [lena, ana]), must=control)
    assert not net.recv("Ana Silva").texts


@bug("roster-14")
def test_a_rule_and_a_device_do_not_bring_look_alike_missions_at_once(net, control):
    pairs = [(f"Ian {n}", f"lan {n}") for n in range(20)]
    for n, (one, other) in enumerate(pairs):
        commands = [("device", "add", f"phone {n}", "--mission", one), ("mission", "set", other, "--talk", "all")]
        side_by_side(lambda words: net.op(*words, must=False), commands, 1 if control else 2)
    listed = {mission["name"] for mission in net.op("mission", "list").records}
    assert not [pair for pair in pairs if set(pair) <= listed]


@bug("roster-15")
def test_a_list_cut_in_its_last_name_revokes_no_other_phone(net, control):
    net.import_devices("unit-1,dam", "unit-12,dam")
    (net.root / "cut.txt").write_text("unit-12" if control else "unit-1")
    net.op("revoke", "--file", "cut.txt", "--yes", must=control)
    assert net.op("device", "show", "unit-1").last["device"]["state"] == "invited"


@bug("roster-3")
def test_unknown_codes_under_an_unknown_heading_keep_no_leaver(net, control):
    declared = ["--column=status=Lage", "--active=A", "--left=T"]
    assert not cells_that_keep_a_leaver(net, control, "Lage", "A", ["T"], declared)


@bug("roster-3")
def test_a_later_row_that_says_terminated_outweighs_an_earlier_one(net, control):
    staff = ["Employee ID,Name,Department,Status", *(f"{row},Active" for row in STAYERS)]
    active = "E200,Ana Silva,ridge,Active"
    net.enrol(*staff, active)
    synced = net.sync(*staff, *([] if control else [active]), "E200,Ana Silva,ridge,Terminated", must=control)
    assert synced.code or synced.last["leavers"] == 1


@bug("roster-10")
def test_a_repeated_import_undoes_no_demotion(net, control):
    rows = ["device,mission,lead", "hq,ridge,yes", "ana,ridge,no" if control else "ana,ridge,yes"]
    net.enrol(*rows)
    net.op("mission", "join", "ridge", "ana", "--no-lead", "--yes")
    net.op("device", "import", net.sheet("old.csv", *rows))
    assert net.op("mission", "list").last["leads"] == 1


@bug("roster-4")
def test_an_address_of_two_lines_is_no_stray_quote(net, control):
    address = "12 Main St, Springfield" if control else "12 Main St\nSpringfield, IL"
    rows = ["Name,Address,Department", f'Ana Silva,"{address}",ridge']
    assert net.sync(*rows, options=["--column", "unread=Address"], must=False).code == 0


@bug("roster-16")
def test_an_emptied_column_of_last_days_brings_no_leaver_back(net, control):
    staff = ["Employee ID,Name,Department,Termination Date", *(f"{row}," for row in STAYERS)]
    ana = "E200,Ana Silva,ridge,"
    net.enrol(*staff, ana)
    net.sync(*staff, f"{ana}2020-01-31")
    synced = net.sync(*staff, f"{ana}2020-01-31" if control else ana, must=control)
    assert synced.code or synced.last["joined"] == 0


@bug("roster-15")
def test_grants_that_are_cut_in_their_last_name_open_no_other_edge(net, control):
    net.import_devices("hq,dam", "unit-1,dam", "unit-12,dam")
    (net.root / "cut.csv").write_text("valid_for,from,to\n1d,hq,unit-1" + ("2" if control else ""))
    net.op("grant", "import", "cut.csv", must=control)
    assert not net.op("grant", "list", "--to", "unit-1").records


@bug("roster-18")
def test_a_hire_who_withdrew_long_before_her_first_day_is_kept_out(net, control):
    hired, gone = (utc(time.time() - days * 86400, "%Y-%m-%d") for days in (5, 3 if control else 200))
    assert not cells_that_keep_a_leaver(net, control, "Hire Date,Termination Date", f"{hired},", [f"{hired},{gone}"])


@bug("roster-9")
def test_a_file_cut_just_before_a_new_leavers_last_day_keeps_her_out(net, control):
    staff = ["Employee ID,Name,Department,Termination Date", *(f"{row}," for row in STAYERS), "E200,Ana Silva,ridge,"]
    net.enrol(*staff)
    (net.root / "cut.csv").write_text("\n".join(staff) + ("2020-01-31" if control else ""))
    synced = net.op("device", "sync", "cut.csv", "--yes", must=control)
    assert synced.code or synced.last["leavers"] == 1


@bug("roster-19")
def test_a_last_day_with_a_short_year_in_front_keeps_no_leaver(net, control):
    # The last 31st, which passes for a year to come.
    days = (time.time() - ago * 86400 for ago in range(3, 70))
    day = next(it for it in days if time.gmtime(it).tm_mday == 31)
    assert not cells_that_keep_a_leaver(
        net, control, "Termination Date", "", [utc(day, "%F" if control else "%y-%m-%d")]
    )


@bug("roster-20")
def test_a_name_behind_a_code_fence_is_revoked_or_stops_the_command(net, control):
    net.pair("hq", "ana")
    net.add("ben")
    net.send("hq", "ana", "last night's orders")
    lines = ["```", "ana", "ben", "```"] if control else ["```ana", "ben", "```"]
    done = net.op("revoke", "--file", net.sheet("lost.txt", *lines), "--yes", must=control)
    assert done.code or not net.recv("ana", "5s").texts


@bug("roster-21")
def test_an_everyday_word_in_a_heading_keeps_no_leaver(net, control):
    assert not cells_that_keep_a_leaver(net, control, "Enabled" if control else "Login Enabled", "TRUE", ["FALSE"])


@bug("roster-22")
def test_a_row_that_says_revoked_renews_no_grant(net, control):
    net.pair("hq", "ana")
    net.pair("ben", "cat")
    net.send("hq", "ana", "order")
    rows = ["ben,cat,30d,Active", *([] if control else ["hq,ana,30d,Revoked"])]
    sheet = net.sheet("grants.csv", "from,to,valid_for,status", *rows)
    done = net.op("grant", "sync", sheet, "--yes", "--max-ended", "1", must=control)
    assert done.code or not net.recv("ana", "5s").texts


@bug("roster-24")
@pytest.mark.parametrize(
    ("heading", "good", "bad"), [("Approved", "yes", "TBD"), ("Approved by security", "yes", "no")]
)
def test_a_row_that_is_not_approved_grants_nothing(net, control, heading, good, bad):
    net.add("hq", "ana", "eve")
    rows = (f"from,to,valid_for,{heading}", f"hq,ana,90d,{good}", f"hq,eve,90d,{good if control else bad}")
    declared = ("--column", f"status={heading}", "--active", good) if control else ()
    net.op("grant", "import", net.sheet("grants.csv", *rows), *declared, must=control)
    net.send("hq", "eve", "orders", "--timeout", "10s", must=control)
    assert net.recv("eve", "5s").texts == (["orders"] if control else [])


@bug("roster-25")
def test_nor_does_one_that_says_so_in_another_language(net, control):
    net.add("hq", "ana", "eve")
    heading, yes, no = ("Approved", "yes", "no") if control else ("Genehmigt", "ja", "nein")
    rows = (f"from,to,valid_for,{heading}", f"hq,ana,90d,{yes}", f"hq,eve,90d,{no}")
    assert net.op("grant", "import", net.sheet("grants.csv", *rows), must=False).code != 0


@bug("roster-23")
def test_a_lone_old_date_with_a_short_year_in_front_keeps_no_leaver(net, control):
    # With the year last, it lies ahead.
    year = time.gmtime().tm_year
    day = f"{year - 3 if control else (year - 3) % 100}-03-{(year + 1) % 100}"
    assert not cells_that_keep_a_leaver(net, control, "Termination Date", "", [day])


@bug("roster-3")
def test_a_past_last_day_under_a_german_heading_beside_a_stale_active(net, control):
    gone, declared = utc(time.time() - 40 * 86400, "%F"), ["--column=last-day=Austritt", "--left=Ana Silva"]
    assert not cells_that_keep_a_leaver(net, control, "Status,Austritt", "Active,", [f"Active,{gone}"], declared)


@bug("roster-3")
def test_a_directory_account_that_has_run_out_keeps_no_leaver(net, control):
    never, gone = 2**63 - 1, int(time.time() - 40 * 86400 + 11644473600) * 10**7
    mapping = net.sheet("mapping.toml", 'column.accountExpires = "last-day"', 'date.accountExpires = "filetime"')
    columns, options = "Enabled,accountExpires", ["--mapping", str(mapping)]
    assert not cells_that_keep_a_leaver(net, control, columns, f"True,{never}", [f"True,{gone}"], options)
