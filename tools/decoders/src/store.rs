/// The input is a list of edits to a sound store's files. Each is five bytes: the file, the offset (two),
/// the kind of edit and its value. Whatever the store then shows was appended to it.
pub(crate) mod folder {
    use std::sync::LazyLock;
    use std::time::Duration;

    use postern_store::{Config, Event, MemoryDisk, Store};
    use postern_wire::BootTime;

    const RECORDS: u8 = 40;
    const LABEL_BYTES: usize = 4;

    fn config() -> Config {
        Config { segment_bytes: 2048, ..Config::tiny() }
    }

    fn record(number: u8) -> Vec<u8> {
        vec![number; 10 + 5 * usize::from(number)]
    }

    static SOUND: LazyLock<MemoryDisk> = LazyLock::new(|| {
        let disk = MemoryDisk::new(1);
        let (mut store, _) = Store::open(Box::new(disk.clone()), config(), |_, _| {}).expect("a new store");
        for number in 0..RECORDS {
            store.append(LABEL_BYTES, &[&record(number)]);
            while store.durable() < store.sync_point() {
                store.commit();
                assert!(store.poll(BootTime::default()).is_none());
            }
        }
        disk
    });

    pub(crate) fn samples() -> Vec<Vec<u8>> {
        vec![vec![], (0..40).map(|byte| byte * 5).collect()]
    }

    fn edit(data: &mut Vec<u8>, offset: usize, kind: u8, value: u8) {
        let at = offset % (data.len() + 1);
        let end = data.len().min(at + usize::from(value));
        match kind % 8 {
            0 => data.truncate(at),
            1 => data.insert(at, value),
            2 => data[at..end].fill(0),
            3 => data.copy_within(at..end, 0),
            _ => data.get_mut(at).into_iter().for_each(|byte| *byte ^= value),
        }
    }

    pub(crate) fn check(data: &[u8]) -> bool {
        let disk = MemoryDisk::new(2);
        disk.roll_back(&SOUND);
        let files = disk.files();
        for &[file, low, high, kind, value] in data.as_chunks().0 {
            let offset = u16::from_le_bytes([low, high]).into();
            disk.edit(&files[usize::from(file) % files.len()].0, |data| edit(data, offset, kind, value));
        }
        let mut shown = Vec::new();
        let (mut store, recovery) = Store::open(Box::new(disk), config(), |at, label| {
            assert!(label[0] < RECORDS && *label == record(label[0])[..LABEL_BYTES]);
            shown.push((at, label[0]));
        })
        .expect("damage never keeps a store from opening");
        assert!(shown.is_sorted_by(|earlier, later| earlier.1 < later.1));
        assert!(!data.is_empty() || (shown.len(), recovery.damaged) == (RECORDS.into(), 0));

        for &(at, number) in &shown {
            assert!(store.read(at, number.into(), postern_store::Urgency::Prompt).is_none());
        }
        store.commit();
        let mut answers = 0;
        while let Some(event) = store.poll(BootTime(Duration::from_secs(1))) {
            match event {
                Event::Read { token, record: read } => {
                    answers += 1;
                    assert!(read.is_none_or(|read| read == record(token as u8)));
                }
                Event::Sweep(swept) => assert!(swept.iter().all(|(_, swept)| *swept == record(swept[0]))),
                Event::Damaged(_) | Event::Copied(_) => {}
                Event::Failed(error) => panic!("{error}"),
            }
        }
        assert_eq!(answers, shown.len());
        true
    }
}
