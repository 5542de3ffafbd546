//! Who may log in, and to which missions.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use postern_names::{is_same_name, name_key};
use postern_wire::Hash;
use serde::{Deserialize, Serialize};

const NAME_CHARS_MAX: usize = 100;

#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Register {
    entries: Vec<Entry>,
    /// How often each name's logins have been ended. A login lasts only while its name's count stays.
    logouts: BTreeMap<String, u64>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Entry {
    pub name: String,
    /// `None` for all of them.
    pub missions: Option<BTreeSet<String>>,
    pub proof: Proof,
}

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Proof {
    TokenHash(Hash),
    /// The provider's `sub`, which unlike an address never passes to someone else.
    Subject(String),
    /// Each member of this group at the provider logs in under her own name.
    Group(String),
}

#[derive(Clone, PartialEq, Serialize)]
pub struct Person {
    pub name: String,
    /// `None` for all of them.
    pub missions: Option<BTreeSet<String>>,
}

/// What a caller has proved.
pub(crate) enum Identity {
    Token { name: String, hash: Hash },
    Vouched { subject: String, name: String, groups: Vec<String> },
}

impl Proof {
    /// The token is for its owner, and is kept nowhere.
    pub fn new_token() -> (String, Self) {
        let token = crate::new_secret();
        (token.clone(), Self::TokenHash(hash_of(&token)))
    }
}

pub(crate) fn hash_of(token: &str) -> Hash {
    Hash::of(&[token.trim().as_bytes()])
}

impl Register {
    /// Without the file, nobody may log in.
    pub fn read(path: &Path) -> Result<Self> {
        let read = || match postern_net::check_private(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => anyhow::Ok(Self::default()),
            checked => Ok(toml::from_str(&checked.and_then(|()| fs::read_to_string(path))?)?),
        };
        read().with_context(|| path.display().to_string())
    }

    /// Edits take turns, so that none undoes a removal. A running server follows at its next request.
    pub fn edit<T>(path: &Path, change: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let folder = path.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(Path::new("."));
        let turn = File::open(folder).with_context(|| folder.display().to_string())?;
        turn.lock()?;
        let mut register = Self::read(path)?;
        let result = change(&mut register)?;
        let write = if path.exists() { postern_net::rewrite_secret } else { postern_net::write_secret };
        write(path, toml::to_string(&register)?.as_bytes())?;
        Ok(result)
    }

    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    pub fn add(&mut self, entry: Entry) -> Result<()> {
        check_name(&entry.name)?;
        if let Some(other) = self.find(&entry.name) {
            bail!("{} is listed already; remove that entry first", other.name);
        }
        if let Some(other) = self.entries.iter().find(|other| other.proof == entry.proof) {
            bail!("{} has that subject or group already", other.name);
        }
        self.entries.push(entry);
        Ok(())
    }

    pub fn remove(&mut self, name: &str) -> Result<()> {
        ensure!(self.find(name).is_some(), "{name} is not listed");
        self.log_out(name)?;
        self.entries.retain(|entry| !is_same_name(&entry.name, name));
        Ok(())
    }

    pub fn log_out(&mut self, name: &str) -> Result<()> {
        let has_groups = self.entries.iter().any(|entry| matches!(entry.proof, Proof::Group(_)));
        ensure!(has_groups || self.find(name).is_some(), "{name} is not listed");
        *self.logouts.entry(name_key(name).into()).or_default() += 1;
        Ok(())
    }

    /// The person, and how often her logins have been ended.
    pub(crate) fn admit(&self, identity: &Identity) -> Option<(Person, u64)> {
        let own = self.entries.iter().find(|entry| match (identity, &entry.proof) {
            (Identity::Token { name, hash }, Proof::TokenHash(listed)) => {
                hash == listed && is_same_name(name, &entry.name)
            }
            (Identity::Vouched { subject, .. }, Proof::Subject(listed)) => subject == listed,
            _ => false,
        });
        let (name, entries) = match (own, identity) {
            (Some(own), _) => (&own.name, vec![own]),
            // A member of a group must not sign orders with the name of someone who is listed.
            (None, Identity::Vouched { name, groups, .. }) if self.find(name).is_none() => {
                check_name(name).ok()?;
                let is_hers =
                    |it: &&Entry| matches!(&it.proof, Proof::Group(group) if groups.contains(group));
                (name, Vec::from_iter(self.entries.iter().filter(is_hers)))
            }
            (None, _) => return None,
        };
        let limits: Option<Vec<_>> = entries.iter().map(|entry| entry.missions.clone()).collect();
        let missions = limits.map(|each| each.into_iter().flatten().collect());
        let names =
            BTreeSet::from_iter(entries.iter().map(|it| &it.name).chain([name]).map(|it| name_key(it)));
        let logouts = names.iter().filter_map(|name| self.logouts.get(&**name)).sum();
        (!entries.is_empty()).then(|| (Person { name: name.clone(), missions }, logouts))
    }

    fn find(&self, name: &str) -> Option<&Entry> {
        self.entries.iter().find(|entry| is_same_name(&entry.name, name))
    }
}

fn check_name(name: &str) -> Result<()> {
    let is_plain = name.trim() == name && !name.contains(char::is_control);
    let fits = (1..=NAME_CHARS_MAX).contains(&name.chars().count());
    ensure!(
        is_plain && fits,
        "a name has 1 to {NAME_CHARS_MAX} characters on one line, and no space at its ends"
    );
    postern_names::flaw(name).map_or(Ok(()), |flaw| bail!("the name {flaw}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn entry(name: &str, missions: Option<&[&str]>, proof: Proof) -> Entry {
        let missions = missions.map(|all| all.iter().map(|it| it.to_string()).collect());
        Entry { name: name.into(), missions, proof }
    }

    fn vouched(subject: &str, name: &str, groups: &[&str]) -> Identity {
        let groups = groups.iter().map(|it| it.to_string()).collect();
        Identity::Vouched { subject: subject.into(), name: name.into(), groups }
    }

    #[test]
    fn groups_add_up_and_lend_nobody_a_listed_name() {
        let mut register = Register::default();
        register.add(entry("north", Some(&["ridge"]), Proof::Group("g1".into()))).unwrap();
        register.add(entry("south", Some(&["harbour"]), Proof::Group("g2".into()))).unwrap();
        register.add(entry("chiefs", None, Proof::Group("g3".into()))).unwrap();
        register.add(entry("Dana", Some(&["camp"]), Proof::Subject("s1".into()))).unwrap();
        let admit =
            |identity| register.admit(&identity).map(|(person, _)| serde_json::json!(person).to_string());

        let eve = |missions| Some(format!(r#"{{"missions":{missions},"name":"Eve"}}"#));
        assert_eq!(admit(vouched("s2", "Eve", &["g1", "g2"])), eve(r#"["harbour","ridge"]"#));
        assert_eq!(admit(vouched("s2", "Eve", &["g1", "g3"])), eve("null"));
        assert_eq!(admit(vouched("s2", "Eve", &["other"])), None);
        assert_eq!(admit(vouched("s2", "DANA", &["g3"])), None);
        assert_eq!(admit(vouched("s1", "Eve", &["g3"])).unwrap(), r#"{"missions":["camp"],"name":"Dana"}"#);
    }
}
