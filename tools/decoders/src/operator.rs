//! What operators write and send.

pub(crate) mod request {
    use postern_admin::Request;

    pub(crate) fn samples() -> Vec<Vec<u8>> {
        let requests = [
            Request::Status,
            Request::ShowDevice { name: "medic-7".into(), replacement: None },
            Request::Reinvite { name: "medic-7".into(), invite_valid_ms: Some(1000) },
        ];
        requests.into_iter().flat_map(Request::into_frames).collect()
    }

    pub(crate) fn check(data: &[u8]) -> bool {
        let Ok(request) = Request::decode(data) else { return false };
        assert!(request.into_frames().iter().all(|frame| Request::decode(frame).is_ok()));
        true
    }
}

pub(crate) mod sheet {
    use postern_operator::sheet::{
        Kind, Mapping, Reading, Roster, draft_mapping, read_grants, read_list, read_roster,
    };

    pub(crate) fn samples() -> Vec<Vec<u8>> {
        let roster = "\u{feff}Device;Mission;Zone\r\n\"médecin;7\";relief;north\r\n'=b;relief;\r\n";
        let mut samples = crate::texts(&[
            roster,
            "from,to,valid_for,valid_until\na,b,30d,\nb,a,,2031-05-06\nc,a,,25/12/2031 10:30\n",
            "Worker,Employee #,Missions,Status,End date\nAna,1,a;,Active,\nAna,2,,Terminated,1/2/1969\n",
            "medic-7\na:b\n",
            "column.\"Lage\" = \"status\"\nword.Lage.T = \"left\"\ndate.End = \"dmy\"\n",
            "column.Lage = \"status\"\nword.Lage.T = \"left\"\n\x0cdevice,mission,Lage\na,b,T\n",
        ]);
        samples.push(roster.encode_utf16().flat_map(u16::to_le_bytes).collect());
        samples
    }

    pub(crate) fn check(data: &[u8]) -> bool {
        // A mapping may come first, and a form feed ends it.
        let mapped =
            data.iter().position(|byte| *byte == b'\x0c').map(|at| (Mapping::parse(&data[..at]), at));
        let (mapping, data) = match mapped {
            Some((Ok(mapping), at)) => (mapping, &data[at + 1..]),
            _ => (Mapping::default(), data),
        };
        let grants = read_grants(data, &mapping, Default::default()).map(|it| it.rows).inspect(|rows| {
            assert!(rows.iter().all(|row| !row.from.is_empty() && !row.to.is_empty()));
        });
        let draft = draft_mapping(data, Kind::Roster, &mapping);
        let devices = read_roster(data, &Reading { mapping, ..Reading::at(Default::default()) })
            .and_then(Roster::into_devices)
            .inspect(|rows| {
                assert!(
                    rows.iter().all(|row| !row.name.is_empty() && row.mission.is_empty() == row.has_left)
                );
            });
        let problems =
            [devices.err(), grants.err(), read_list(data).err(), draft.err(), Mapping::parse(data).err()];
        assert!(problems.iter().flatten().all(|problems| !problems.to_string().is_empty()));
        problems.iter().any(Option::is_none)
    }
}

pub(crate) mod time {
    use postern_operator::{authority_time, millis, parse_date, parse_duration};

    pub(crate) fn samples() -> Vec<Vec<u8>> {
        crate::texts(&["30d", "12h", "90s", "2031-05-06", "2031-05-06T10:30:00+02:00", "25/12/2031 10:30"])
    }

    pub(crate) fn check(data: &[u8]) -> bool {
        let text = String::from_utf8_lossy(data);
        parse_duration(&text).map(millis).is_ok() | parse_date(&text, None).map(authority_time).is_ok()
    }
}

pub(crate) mod spelling {
    use postern_names::{Looks, flaw, id_key, is_same_name, name_key};

    pub(crate) fn samples() -> Vec<Vec<u8>> {
        crate::texts(&["Médecin-7", "STRAßE", "1,001.0", "ｈｑ", "ᾈσς", "می‌خواهم"])
    }

    pub(crate) fn check(data: &[u8]) -> bool {
        let Ok(name) = str::from_utf8(data) else { return false };
        let mut looks = Looks::default();
        looks.insert(&name.into());
        assert!(looks.alike(&id_key(name)).is_none_or(|alike| alike == name));
        let is_taken = flaw(name).is_none();
        assert!(!is_taken || is_same_name(name, &name_key(name)));
        is_taken
    }
}
