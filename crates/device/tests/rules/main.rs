//! The device's rules, with the test playing the relays by hand.

mod bad_days;
mod branches;
mod failover;
mod histories;
mod receiving;
mod sample;
mod sending;
mod stage;
mod storage;
