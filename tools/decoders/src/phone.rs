//! What a device reads of its contacts and its user.

pub(crate) mod file_list {
    use postern_seal::PayloadKey;
    use postern_wire::limits::{FILE_BYTES_MAX, FILES_MAX};
    use postern_wire::{BundleId, ENVELOPE_VERSION, Entropy, Hash};

    pub(crate) fn samples() -> Vec<Vec<u8>> {
        let line = format!("300000 image/png {} {} la carte é.png\n", Hash([1; 32]), BundleId([2; 16]));
        vec![format!("\n\n{line}").into(), format!("North\n\nroad\n\n{line}{line}").into()]
    }

    /// Its sender marks whatever it likes.
    pub(crate) fn check(data: &[u8]) -> bool {
        let (key, body) = PayloadKey::seal_marked(data, &mut Entropy::from_seed(1));
        let plaintext = key.open(ENVELOPE_VERSION, &body).unwrap().1;
        let (payload, files) = postern_device_core::split_listing(&key, plaintext.clone());
        assert!(if files.is_empty() { payload == plaintext } else { data.starts_with(&payload) });
        assert!(files.len() <= FILES_MAX);
        for info in files.iter().map(|file| &file.info) {
            assert!(info.bytes <= FILE_BYTES_MAX && info.pieces() > 0);
            assert_eq!(std::path::Path::new(&info.name).file_name(), Some(info.name.as_ref()));
            assert!(![&info.name, &info.media_type].iter().any(|text| text.contains(char::is_control)));
        }
        !files.is_empty()
    }
}

pub(crate) mod message {
    use postern_message::Message;

    pub(crate) fn samples() -> Vec<Vec<u8>> {
        let id = Some(postern_wire::BundleId([1; 16]));
        let whole = Message { reply_to: id, ack: id, ask_ack: true, ..Message::text("\"é\"\n") };
        vec![b"Halt".into(), whole.to_payload()]
    }

    pub(crate) fn check(data: &[u8]) -> bool {
        let (read, pasted) = (Message::read(data), Message::text(String::from_utf8_lossy(data)));
        assert!(read.iter().chain([&pasted]).all(|it| Message::read(&it.to_payload()).as_ref() == Some(it)));
        read.is_some()
    }
}

/// The input is what is under the base64.
pub(crate) mod ticket {
    use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
    use postern_device_core::Ticket;

    pub(crate) fn samples() -> Vec<Vec<u8>> {
        let (id_and_salt, mission) = ([7; 32], [1; 9]);
        let (queued, era, signed_and_ends) = ([1, 2], [1, 6], [3, 4, 5]);
        let times = [&queued[..], &era, &signed_and_ends].concat();
        vec![[&id_and_salt[..], &times, &mission, b"\x01\x03ana", &[1; 17], &[0, 1]].concat()]
    }

    pub(crate) fn check(data: &[u8]) -> bool {
        let parsed = format!("ticket1{}", BASE64_URL_SAFE_NO_PAD.encode(data)).parse::<Ticket>();
        parsed.inspect(|ticket| assert_eq!(ticket.to_string().parse::<Ticket>().unwrap(), *ticket)).is_ok()
    }
}

pub(crate) mod invite_link {
    use postern_app::invite::parse;

    pub(crate) fn samples() -> Vec<Vec<u8>> {
        let invite = crate::wire::invite::samples().remove(0);
        vec![[b"https://app.example/#", &invite[..]].concat(), invite]
    }

    pub(crate) fn check(data: &[u8]) -> bool {
        let invite = parse(&String::from_utf8_lossy(data));
        invite.inspect(|it| assert_eq!(parse(&it.to_text()).as_ref(), Some(it))).is_some()
    }
}

/// What the app's camera sees. The input is a square's modules, one a byte.
pub(crate) mod photo {
    const PIXELS_A_MODULE: usize = 3;

    /// The three finder patterns of a small code, and of one that also has to be aligned.
    pub(crate) fn samples() -> Vec<Vec<u8>> {
        let code = |side: usize| {
            let is_dark = |x: usize, y: usize| {
                let centres = [(5, 5), (side - 6, 5), (5, side - 6)];
                let ring = centres.iter().map(|at| x.abs_diff(at.0).max(y.abs_diff(at.1))).min();
                let is_inside = [x, y].iter().all(|it| (2..side - 2).contains(it));
                is_inside && matches!((ring, (x + y) % 2), (Some(0 | 1 | 3), _) | (Some(5..), 0))
            };
            (0..side * side).map(|at| if is_dark(at % side, at / side) { 0 } else { 255 }).collect()
        };
        vec![code(25), code(33)]
    }

    /// None is large enough for an invite.
    pub(crate) fn check(data: &[u8]) -> bool {
        let side = data.len().isqrt();
        let width = side * PIXELS_A_MODULE;
        let pixel = |at| [data[at / width / PIXELS_A_MODULE * side + at % width / PIXELS_A_MODULE]; 4];
        postern_app::invite::scan(&Vec::from_iter((0..width * width).flat_map(pixel)), width).is_none()
    }
}
