//! Sets another process's wall clock from outside and without root, through `LD_PRELOAD`.
//! Monotonic clocks stay true.

use std::path::{Path, PathBuf};
use std::{fs, io};

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/shift.so"));

/// The wall clock of the processes that are started with its [`Self::environment`].
pub struct WallClock {
    library: PathBuf,
    shift: PathBuf,
}

impl WallClock {
    /// Keeps its files in `dir`, which clocks of different names may share. It starts out true.
    pub fn create(dir: &Path, name: &str) -> io::Result<Self> {
        fs::create_dir_all(dir)?;
        let dir = dir.canonicalize()?;
        if dir.to_string_lossy().contains([' ', ':']) {
            let problem =
                format!("LD_PRELOAD cannot name a file in {}: it has a space or a colon", dir.display());
            return Err(io::Error::new(io::ErrorKind::InvalidInput, problem));
        }
        let clock = Self { library: dir.join("shift.so"), shift: dir.join(format!("{name}.shift")) };
        if !clock.library.exists() {
            fs::write(&clock.library, LIBRARY)?;
        }
        clock.set_shift_ms(0)?;
        Ok(clock)
    }

    pub fn environment(&self) -> [(&'static str, &Path); 2] {
        [("LD_PRELOAD", &self.library), ("POSTERN_SKEW_FILE", &self.shift)]
    }

    /// Takes effect at the next reading of the clock.
    pub fn set_shift_ms(&self, ms: i64) -> io::Result<()> {
        let draft = self.shift.with_extension("draft");
        fs::write(&draft, ms.to_le_bytes())?;
        fs::rename(draft, &self.shift)
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn a_child_sees_the_shifted_time() {
        let dir = tempfile::tempdir().unwrap();
        let clock = WallClock::create(dir.path(), "child").unwrap();
        let days_ahead = || {
            let output = Command::new("date").arg("+%s").envs(clock.environment()).output().unwrap();
            let seen: f64 = String::from_utf8(output.stdout).unwrap().trim().parse().unwrap();
            ((seen - std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64()) / 86_400.0).round()
        };
        for days in [0, 3, -2] {
            clock.set_shift_ms(days * 86_400_000 - 1).unwrap();
            assert_eq!(days_ahead(), days as f64);
        }
    }
}
