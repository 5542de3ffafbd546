//! The device's rules, with the test playing the relays by hand.

mod approaches;
mod asking;
#[allow(dead_code)]
#[path = "../../../relay/tests/logic/authority.rs"]
mod authority;
mod bad_days;
mod branches;
mod budgets;
mod consumers;
mod contacts;
mod corrections;
mod crowds;
mod custodians_word;
mod damage;
mod doubts;
mod failover;
mod file_budgets;
mod file_ends;
mod file_slips;
mod formats;
mod gap_budgets;
mod held_receipts;
mod histories;
mod hubs;
mod lapses;
mod large_stores;
mod latest;
mod lookouts;
mod lost;
mod old_leases;
mod old_phones;
mod orders;
mod outages;
mod progress;
mod receiving;
mod rescues;
mod resending;
mod resending_blind;
#[allow(dead_code)]
#[path = "../../../relay/tests/logic/rig.rs"]
mod rig;
mod rollback;
mod sample;
mod sending;
mod set_aside;
mod stage;
mod storage;
mod tickets;
mod told;
mod urgency;
