//! After [`edits`], a device's store gives what was put into it, or an error.

use std::sync::LazyLock;

use postern_device_core::Store;

use crate::edits::edits;

const RECORDS: u8 = 24;

fn key(number: u8) -> [u8; 2] {
    [b'k', number]
}

fn value(number: u8) -> Vec<u8> {
    vec![number; [3, 40, 300, 700, 9, 5_000][usize::from(number) % 6]]
}

fn fill(store: &mut dyn Store) {
    for number in 0..RECORDS {
        store
            .begin()
            .and_then(|_| store.put(&key(number), value(number)))
            .and_then(|()| store.commit())
            .unwrap();
    }
}

/// For each record that can be read, whether it is there.
fn found(store: &mut dyn Store) -> Vec<bool> {
    let read = |number| {
        let stored = store.begin().and_then(|_| store.get(&key(number)));
        store.roll_back();
        Some(stored.ok()?.inspect(|it| assert_eq!(*it, value(number))).is_some())
    };
    (0..RECORDS).filter_map(read).collect()
}

pub(crate) fn samples() -> Vec<Vec<u8>> {
    vec![vec![], vec![0, 200, 31, 4, 1], vec![1, 9, 40, 4, 1, 1, 10, 40, 2, 30]]
}

/// The web app's.
pub(crate) mod vault {
    use std::io;
    use std::sync::{Arc, Mutex, MutexGuard};

    use postern_app_store::{Files, Medium, Vault};

    use super::*;

    const KEY: &[u8; 32] = &[1; 32];
    const LABEL: &[u8] = b"salt";

    #[derive(Clone, Default)]
    struct Memory(Arc<Mutex<Vec<u8>>>);

    impl Memory {
        fn bytes(&self) -> MutexGuard<'_, Vec<u8>> {
            self.0.lock().unwrap()
        }
    }

    impl Medium for Memory {
        fn size(&mut self) -> io::Result<u64> {
            Ok(self.bytes().len() as u64)
        }

        fn read_at(&mut self, at: u64, into: &mut [u8]) -> io::Result<()> {
            io::Read::read_exact(&mut self.bytes().get(at as usize..).unwrap_or_default(), into)
        }

        fn write_at(&mut self, at: u64, bytes: &[u8]) -> io::Result<()> {
            let mut file = self.bytes();
            let mut cursor = io::Cursor::new(&mut *file);
            cursor.set_position(at);
            io::Write::write_all(&mut cursor, bytes)
        }

        fn resize(&mut self, size: u64) -> io::Result<()> {
            self.bytes().resize(size as usize, 0);
            Ok(())
        }

        fn sync(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    fn boxed(files: &[Memory; 2]) -> Files {
        files.clone().map(|file| Box::new(file) as _)
    }

    static SOUND: LazyLock<[Vec<u8>; 2]> = LazyLock::new(|| {
        let files = Default::default();
        fill(&mut Vault::create(boxed(&files), KEY, LABEL).unwrap().shelf(0));
        files.map(|file| file.bytes().clone())
    });

    pub(crate) use super::samples;

    pub(crate) fn check(data: &[u8]) -> bool {
        let files = SOUND.clone().map(|bytes| Memory(Arc::new(bytes.into())));
        edits(data, 2).for_each(|(file, edit)| edit(&mut files[file].bytes()));
        let is_one_sound = files.iter().zip(&*SOUND).any(|(file, sound)| *file.bytes() == *sound);
        assert!(!matches!(Vault::label(boxed(&files)), Ok(Some(label)) if label != LABEL));
        let found = Vault::open(boxed(&files), KEY).map(|vault| found(&mut vault.shelf(0)));
        let is_whole = found.is_ok_and(|found| found == [true; RECORDS as usize]);
        assert!(is_whole || !is_one_sound, "one file mends the other");
        is_whole
    }
}

/// `device.db`.
pub(crate) mod database {
    use postern_device_store::SqliteStore;

    pub(crate) use super::samples;
    use super::*;

    static SOUND: LazyLock<Vec<u8>> = LazyLock::new(|| {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("device.db");
        fill(&mut SqliteStore::open(&path, None).unwrap());
        std::fs::read(path).unwrap()
    });

    pub(crate) fn check(data: &[u8]) -> bool {
        let (folder, mut bytes) = (tempfile::tempdir_in("/dev/shm").unwrap(), SOUND.clone());
        let path = folder.path().join("device.db");
        edits(data, 1).for_each(|(_, edit)| edit(&mut bytes));
        std::fs::write(&path, bytes).unwrap();
        SqliteStore::open(&path, None).is_ok_and(|mut store| found(&mut store) == [true; RECORDS as usize])
    }
}
