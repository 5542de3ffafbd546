//! What a device cannot start without. The store keeps a [spare](crate::Store::keep_spare_keys) of it apart from its records.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::added_later::added_later;
use crate::records::{self, Anchor, Identity, KnownNetwork, Records, decode, encode};
use crate::{Error, Result, Settings};

/// What a rescued device queues before its next contact may have to count its validity from the spare's time.
const ANCHOR_AGE_MAX: Duration = Duration::from_secs(3600);

pub(crate) struct Spare {
    pub identity: Identity,
    pub known: KnownNetwork,
    pub settings: Settings,
    pub rescues: u64,
    /// Their names. Without them, the first reader after a rescue would erase what the others have yet to get.
    pub consumers: Vec<String>,
}

/// Each part is encoded by itself, so that later formats can add to its end.
#[derive(Serialize, Deserialize)]
struct Stored(Bytes, Bytes, Bytes, u64, #[serde(deserialize_with = "added_later")] Vec<String>);

impl Spare {
    pub(crate) fn read(records: &mut Records) -> Result<Option<Self>> {
        let Some(stored) = records.0.spare_keys()? else { return Ok(None) };
        let Stored(identity, known, settings, rescues, consumers) = decode(stored.into())?;
        Ok(Some(Self {
            identity: decode(identity)?,
            known: decode(known)?,
            settings: decode(settings)?,
            rescues,
            consumers,
        }))
    }

    /// The records have the newer word, where they still have any.
    pub(super) fn of_remains(records: &mut Records, spare: Option<Self>) -> Result<Self> {
        let mut spare = match (records.find_readable(&records::identity())?, spare) {
            (Some(identity), Some(spare)) if spare.identity.signing_seed == identity.signing_seed => spare,
            (Some(identity), _) => Self {
                identity,
                known: KnownNetwork::default(),
                settings: Settings::default(),
                rescues: 0,
                consumers: Vec::new(),
            },
            (None, spare) => spare.ok_or_else(|| Error::damaged("the device's keys are lost"))?,
        };
        spare.settings = records.find_readable(&records::settings())?.unwrap_or(spare.settings);
        spare.rescues = spare.rescues.max(records.find_readable(&records::rescues())?.unwrap_or(0));
        Ok(spare)
    }

    /// Brings the spare up to date, once the device has joined.
    pub(crate) fn renew(records: &mut Records) -> Result<()> {
        let Some(known) = records.find(&records::known())?.filter(|it| it.card.is_some()) else {
            return Ok(());
        };
        // Without what changes with each connection, so that the spare is seldom written.
        let earlier = Self::read(records).ok().flatten().and_then(|it| it.known.anchor);
        let is_recent = |old: &Anchor| {
            known.anchor.is_none_or(|new| {
                new.steps == old.steps && new.bounds.early - old.bounds.early < ANCHOR_AGE_MAX
            })
        };
        let mut known =
            KnownNetwork { directory: 0, anchor: earlier.filter(is_recent).or(known.anchor), ..known };
        known.relays.iter_mut().for_each(|relay| relay.handshake = None);
        known
            .relays
            .sort_by(|one, other| (!one.custodian, &one.address).cmp(&(!other.custodian, &other.address)));
        let settings = records.find(&records::settings())?.unwrap_or_default();
        let [identity, known, settings] =
            [encode(&records.get(&records::identity())?), encode(&known), encode(&settings)].map(Bytes::from);
        let rescues = records.find(&records::rescues())?.unwrap_or(0);
        let consumers = records.find(&records::consumers())?.unwrap_or_default().into_keys().collect();
        records.0.keep_spare_keys(Some(&encode(&Stored(identity, known, settings, rescues, consumers))))
    }
}
